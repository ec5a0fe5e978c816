# Open: a woken twin, an old machine, and a member that was behind

**How it shows.** Node 0 hangs, and is replaced under its name. Node 2 votes in the election that admits the successor, and dies before it hears any more. The other two acknowledge a write. Later the old node 0 wakes, node 1 comes back with a disk and a marker from before, and the successor is out of reach. The three serve the state from before the write.
In a second form node 2 has crashed, is given up so that the other two go on, and returns with its own disk after all. Then an empty machine will do in place of the old one, if the twin was merely cut off or its clock stood still.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row L3.

**Cause.** Nobody who answers has heard of the successor. The root has no view from above that could tell it.

**What is fixed.** Every form in which [a marker has heard of the successor](bug-twin-beside-lost-directory.md), and those with an empty disk in which the twin [knows that it has slept](bug-sleeper-vouches.md).

**Why the rest cannot be.** Each has a second run, in which the three see exactly the same, and must go on.
- The first form: node 0 only pauses. Node 2 votes for node 1 and dies, and node 1 comes back with an old disk. A group of three must bear one.
- The second, with an old machine: a pause, and two plain restarts.
- The second, with an empty one: node 0 runs without a pause, node 2 crashes, node 1's machine is replaced, and node 2 starts again. That is how `twin-and-empty-disk` begins, and it must need no operator.
  We tried ending no admission, which does cure this form. That run then waits.

Giving every new machine a new number would tell the runs apart, but the same line must start a node with an empty directory.

**Test.** In `absentees::`, marked as expected to fail: `a_woken_twin_an_old_disk_and_one_that_was_behind_give_no_stale_answer` and `a_woken_twin_a_lost_disk_and_a_given_up_one_that_returns_give_no_stale_answer`.
Their second runs are `a_node_that_only_slept_goes_on_with_an_old_disk_and_one_that_was_behind` and `a_node_that_only_slept_goes_on_with_those_that_restarted_meanwhile`.

**How to avoid it.** Switch a replaced machine off for good, or use `holdfast replace`, which gives the new one a number of its own.
