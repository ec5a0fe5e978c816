---
status: open
kind: crashes
summary: On small disks, after large writes that far outran the checkpoints, one node can stop trimming its log and stay behind in its groups. The others serve on.
workaround: Give the disks more room.
tests: [`nor_does_it_leave_a_replica_behind`](../../testing/sim/tests/suite/room.rs)
---
# backlog-leaves-replica-behind: a node with a full log writes no more checkpoints (open)

**Found by** running the staged tests under other seeds. `a_backlog_never_takes_the_room_that_trimming_needs` failed with `HOLDFAST_SIM_RESEED=4`, and with none of the others from 1 to 8.

**How it shows.** Eight programs overwrite 1 MiB on disks of 6 MiB. Node 0 seals its last checkpoint at 5.9 s, hands over its groups at 7.4 s, and logs nothing after 7.5 s. At 16 s it reports a full disk.
At 28 s, long after the load has ended, it is still behind in its groups, and has asked for no further checkpoint. The other two nodes have every commit.

**Cause.** Not known. Node 0 holds prepared tries whose decisions it has yet to log. The place to look is why `checkpoint_due` and `has_room_for`, in storage's keeper, find no checkpoint to write. The workaround has not been tried.

**Test.** `room::nor_does_it_leave_a_replica_behind` runs that seed. It is expected to fail, but a change of the protocol may make it miss the race.
