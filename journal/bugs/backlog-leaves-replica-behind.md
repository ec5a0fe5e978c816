---
status: fixed
---
# backlog-leaves-replica-behind: a node with a full log writes no more checkpoints

**Found by** running the staged tests under other seeds. `a_backlog_never_takes_the_room_that_trimming_needs` failed with `HOLDFAST_SIM_RESEED=4`, and with none of the others from 1 to 8.

**How it shows.** Eight programs overwrite 1 MiB on disks of 6 MiB. Node 0 seals its last checkpoint at 5.9 s, hands over its groups at 7.4 s, and logs nothing after 7.5 s. At 16 s it reports a full disk.
At 28 s, long after the load has ended, it is still behind in its groups, and has asked for no further checkpoint. The other two nodes have every commit.

**Cause.** The node has taken on more entries than its disk holds. Its checkpoint is sealed, but the record that names it waits in the log's queue, behind a batch for which there is no room. So nothing is trimmed.

There were two ways to that.
1. A node forgot what it had taken on at the end of each round, although its batch may wait some rounds for company. In one trace it took four entries of 64 KiB within a millisecond, each against the same free room. Now the open batch counts.
2. Once the log that was in a write's way has gone, `check_disk` took an entry if any room at all was left, so that its worst-case cost cannot keep it out for ever. In that trace each of those entries was larger than what was left. Now the entry's own bytes must fit.

With sections of 128 and 256 KiB on disks of four and six times the data, 4 runs of 240 showed it before the first fix, and 1 of 320 after it. With 128 KiB on six times the data, 3 runs of 200 showed it before the second, and none of 700 after it. None of 400 runs of `churn_at_the_limits` got stuck for it.

**Wrong guess:** that entries which fit the spare segments together stretch one of them. Allowing only as much as one segment holds left 3 runs of 240.

**Tests.** `room::entries_that_wait_for_their_flush_count_against_the_room` has the first seed. `room::a_backlog_leaves_no_replica_behind` has those three.

**Cost.** None that showed.
