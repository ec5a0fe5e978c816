---
status: fixed
---
# remove-gives-no-reason: a removal that needed a dead node did not say so

**How it showed.** A node that holds nothing is dead, and is the only place for a leaver's replicas. `remove` printed "2 replicas left to drain" for ever, while `status` said HEALTHY.

**Found by.** A model that tested the operator's tools, on real processes.

**Cause.** The line named only what ails a group, and no group has that node.

**Fix.** The line also names the staying nodes that are down, and says to start them or add others.

**Test.** `resize::a_removal_that_needs_a_dead_node_says_so`.

**Cost.** None. It names such nodes also where the removal can do without them.
