---
status: limit
kind: old-machines
summary: Stale reads and lost commits in a cluster of two, if a replaced machine wakes beside one that has lost its marker and gone back in time.
workaround: Switch a replaced machine off for good, or use three nodes.
tests: [`a_woken_twin_and_an_old_machine_in_a_pair_give_no_stale_answer`](../../testing/sim/tests/suite/absentees.rs)
---
# Open: a woken twin beside an old machine, in a pair

**How it shows.** Of two nodes, node 0 hangs and is replaced under its name. The two acknowledge a write. Node 1's machine goes back to before that, marker and all, and the old node 0 wakes beside it while the successor is out of reach. They serve the state from before the write. This is what is left of `twin-beside-one-empty-disk`.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row L2.

**Cause.** Nobody who answers has heard of the successor.

**What is fixed.** Every form in which node 1 [keeps its marker](twin-beside-lost-directory.md), and [every form with an empty disk](../decisions/forgetful-voters.md).

**Why the rest cannot be.** It has a second run, in which both nodes see exactly the same, and must go on: node 0 only pauses, and node 1 restarts meanwhile. No disk is bad.

So the storms, which lose the marker with the disk, still leave a twin asleep beside an old disk in a root of two, and nowhere else.

**Test.** `absentees::a_woken_twin_and_an_old_machine_in_a_pair_give_no_stale_answer`, marked as expected to fail. `a_node_that_only_slept_goes_on_with_those_that_restarted_meanwhile` has the second run.

**How to avoid it.** Switch a replaced machine off for good, or run three nodes.
