---
status: fixed
---
# paused-before-order: a command that was paused early undid a later one

**How it showed.** `remove` was paused 0.2 s after it had looked at the cluster. Another `remove` took that node out, and `add` put it back. The first was resumed, and removed it again.

**Found by.** A model that tested the operator's tools, on real processes.

**Cause.** A command refuses if another's order has taken effect meanwhile. But it counted from when it first sent its own, which is 0.3 s after its first look, or longer while the root has no leader.

**Fix.** It counts from its first look that shows a view. A command that is paused before it has seen anything is one that starts later.
A first form let later looks correct the first while the root had no leader, which left [a gap](cut-off-before-order.md).

**Test.** `a_command_that_was_paused_before_its_order_undoes_no_later_one`, among the tests of the commands. It fails without the fix.

**Cost.** Of two commands that start within 0.3 s, one is refused more often than before, and has to be run again.
