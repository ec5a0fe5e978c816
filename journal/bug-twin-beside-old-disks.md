# Open: a woken twin, an old disk, and a member that was behind

**How it shows.** Node 0 hangs, and is replaced under its name. Node 2 votes in the election that admits the successor, and dies before it has the entry. The other two acknowledge a write. Later the old node 0 wakes, node 1 comes back with a disk from before, and the successor is out of reach. The three serve the state from before the write.

**Cause.** Nobody who answers has heard of the successor. The root has no view from above that could tell it.

**Why it is not fixed.** Take a second run, in which node 0 only pauses. Node 1 restarts and stands, node 2 votes, and all lose touch before node 0 does. Then node 1 comes back with an old disk. The three see exactly what they see in the first run, there is one bad disk, and a group of three must bear that.
Giving every new machine a new number would tell the runs apart, but the same line must start a node with an empty directory. The form with an *empty* disk [is fixed](bug-old-and-empty.md), and so are those that needed a dismissal.

**Test.** `absentees::a_woken_twin_an_old_disk_and_one_that_was_behind_give_no_stale_answer`, marked as expected to fail.

**How to avoid it.** Switch a replaced machine off for good, or use `holdfast replace`, which gives the new one a number of its own.
