---
status: fixed
---
# added-node-not-named: the root waited for a dead new node that `status` did not name

**How it showed.** In `--repairs` seed 80412109, node 4 is added, all lose power at that moment, and node 4 dies for good. The operator gave up the nodes that were named, and the root had no leader to the end of the run. No write was lost.

**Found by.** A sweep of the simulator.

**Cause.** Only node 3, which is no member, had noted node 4, and only the candidate asks such nodes. Two members had the same log, and `status` read what the root needs from the one that did not stand.
Nor could node 4 have been given up: the view that the command was shown lacked it, so it would have said that there is no such node.

**Fix.** The members [learn of such nodes](added-node-never-answers.md) from whomever they probe, the candidate among them, so all need the same. The view that a node shows the operator has those nodes too.

**Test.** `absentees::the_operator_is_told_of_a_new_node_that_died_before_the_root_recovered`. The seed passed too, with nothing but this fix added, and `seeds::the_seeds_that_lost_an_added_node_pass` still runs it.

**Cost.** None besides.
