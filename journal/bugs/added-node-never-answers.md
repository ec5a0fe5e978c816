---
status: fixed
---
# added-node-never-answers: the root waited for a new node that ran

**How it showed.** In `--upheavals` seed 80301241, node 12 is added to a cluster with cells, and a tenth of a second later all nodes restart. The root had no leader to the end of the run. No write was lost.

**Found by.** A sweep of the simulator.

**Cause.** Since [former-three](former-three.md) the root's recovery needs more than half of the nodes that are not its members, here node 12 alone. Other members had noted that node and the candidate had not. Their accounts told it how many nodes there were, but not where, so its probes went nowhere.
Without cells the new node's own reports open a connection to the candidate, which hid this.

**Fix.** A probe says how many nodes its sender knows of. A node that knows more sends their addresses, directly and not through the cells.

**Test.** `absentees::the_root_recovers_just_after_a_node_was_added_that_its_candidate_has_not_noted`, with and without cells. The seed passed too, with nothing but this fix added, and `seeds::the_seeds_that_lost_an_added_node_pass` still runs it.

**Cost.** One number in each probe, and a new message in wire version 38.
