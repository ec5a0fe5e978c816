---
status: fixed
---
# lone-home-old-disk-locks: a single replica's old disk keeps a section in doubt for good

**How it shows.** With `--replicas 1`, a node comes back with a disk from when a section was prepared there. The section's other homes have forgotten its decision since, so its lines stay locked.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row H24.

**Cause.** A home forgets a commit once every participant has logged it. This one had, and has [gone back](lone-root-old-disk.md).

**Why it stays.** The decision is nowhere any more, and to guess it could leave half a section. So this is a wait that the guarantees allow: the only copy has gone back. The home's other lines are served. The way out is a backup from before.

**Test.** `limits::a_single_replicas_old_disk_gives_no_half_of_a_section_that_it_has_in_doubt` demands that no half is read, and that the other lines are served. Nothing was changed.

**Cost.** None.
