---
status: limit
kind: old-machines
summary: The same with three, if the third missed the replacement too.
workaround: Switch it off for good, or use `holdfast replace`.
tests: [`a_woken_twin_an_old_machine_and_a_given_up_one_that_returns_give_no_stale_answer`](../../testing/sim/tests/suite/absentees.rs), [`the_root_bears_a_woken_twin_beside_an_old_disk`](../../testing/model/tests/models/recovery.rs)
---
# Open: a woken twin, an old machine, and a member that was behind

**How it shows.** Node 2 crashes. Node 0 hangs, and is replaced under its name, and node 2 is given up so that the other two go on. They acknowledge a write. Later the old node 0 wakes, node 1 comes back with a disk and a marker from before, node 2 returns with its own disk after all, and the successor is out of reach. The three serve the state from before the write.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row L3.

**Cause.** Nobody who answers has heard of the successor. The root has no view from above that could tell it.

**What is fixed.** Every form in which [a marker has heard of the successor](twin-beside-lost-directory.md), and [those with an empty disk, or in which node 2's last vote was in the successor's election](../decisions/forgetful-voters.md).

**Why the rest cannot be.** It has a second run, in which the three see exactly the same, and must go on: a pause, and two plain restarts.

Giving every new machine a new number would tell the runs apart, but the same line must start a node with an empty directory.

**Test.** `absentees::a_woken_twin_an_old_machine_and_a_given_up_one_that_returns_give_no_stale_answer`, marked as expected to fail. Its second run is `a_node_that_only_slept_goes_on_with_those_that_restarted_meanwhile`.

**How to avoid it.** Switch a replaced machine off for good, or use `holdfast replace`, which gives the new one a number of its own.
