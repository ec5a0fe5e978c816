---
status: fixed
---
# Full disks lost the room for reads and votes

**Found by** models testing the nodes' storage (`reads-end-on-full-disks`, `one-full-disk-blocks-start`).

**How it showed.** On disks that something else had filled, a program retried a refused transfer. After about 6,000 tries nobody could attach, and `backup` failed. With one full disk of three and 8,000 commits, a restart of all elected no root.

**Cause.** Such a log goes on in its spare segments, and each flush takes a block of them. A subtraction passes for a free, and frees could take all. So could a follower whose group went on without needing it.

**Fix.** [The last segment is kept](../../crates/core/replication/room.md). A leader logs no try if its group needs a disk that is down to that, and sends no entries to one that it does not need. Each attach takes a few flushes too, so the last third is for backups and elections.
The leader decides, and not the follower: one that refused a try could not take the entries behind it.

**Cost.** Frees end one segment sooner. The room is finite, so after some dozens to thousands of attaches, by the log's size, new programs get `HF_UNAVAILABLE` until there is room.

**Tests.** `full_disks.rs` in the simulator.
