# Open: a woken twin, an old disk, and a member that was behind

**How it shows.** Node 0 hangs, and is replaced under its name. Node 2 votes in the election that admits the successor, and dies before it has the entry. The other two acknowledge a write. Later the old node 0 wakes, node 1 comes back with a disk from before, and the successor is out of reach. The three serve the state from before the write.

**Cause.** Nobody who answers has heard of the successor. The root has no view from above that could tell it.

**Why it is not fixed.** Take a second run, in which node 0 only pauses. Node 1 restarts and stands, node 2 votes, and all lose touch before node 0 does. Then node 1 comes back with an old disk. The three see exactly what they see in the first run, there is one bad disk, and a group of three must bear that.
Giving every new machine a new number would tell the runs apart, but the same line must start a node with an empty directory. With an *empty* disk in place of the old one, that run [is fixed](bug-old-and-empty.md), and so are those that needed a dismissal.

**A second form.** Node 2 has crashed, and the operator gives it up so that node 1 and the successor go on. Later it returns with its own disk after all, and knows nothing of them. With an old disk at node 1, the second run is a pause and two plain restarts, so no rule can wait.
With an empty one a rule could. Condition 5 would, but for the [ended admission](bug-old-and-empty.md) of node 2's dead process, which lets the twin vouch. Without that, a crashed member and a machine that is replaced by an empty one would need the operator, and `twin-and-empty-disk` demands that they do not. So this form is the price of a choice, and not a proven limit.

**Test.** `absentees::a_woken_twin_an_old_disk_and_one_that_was_behind_give_no_stale_answer` and `a_woken_twin_a_lost_disk_and_a_given_up_one_that_returns_give_no_stale_answer`, marked as expected to fail. `a_node_that_only_slept_goes_on_with_those_that_restarted_meanwhile` is the latter's second run.

**How to avoid it.** Switch a replaced machine off for good, or use `holdfast replace`, which gives the new one a number of its own.
