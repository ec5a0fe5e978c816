---
status: open
kind: crashes
summary: Once machines have been added, repairs raise the number of pairs of machines whose joint failure stops a home.
workaround: Use five replicas.
tests: [`repairs_after_a_growth_leave_no_trace`](../../crates/core/server/src/placement/tests/large.rs)
---
# repairs-raise-pairs: after a growth, repairs spread the homes over more sets of machines (open)

**Found by** a model measuring the planner.

**Cause.** A home returns to its first nodes after a repair, but those cannot bind once nodes have been added. [The planner's entry](../decisions/repair-at-scale.md#the-planner) has the figures, and the twelve orders of tie-breaks that were tried.

**Why it is open.** It takes favourites that are stored in the view.

**Test.** `repairs_after_a_growth_leave_no_trace`. It is expected to fail.
