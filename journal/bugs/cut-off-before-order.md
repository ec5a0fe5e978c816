---
status: fixed
---
# cut-off-before-order: a command that could not reach the root undid a later one

**How it showed.** `remove` began on a machine that reached only one node. Others removed that node and added it again. The cut healed, and the first command removed it.

**Found by.** A model that tested the fix for [paused-before-order](paused-before-order.md), on real processes.

**Cause.** While a command had seen no leader of the root, each look replaced what it took for the last order, since views may then be behind.

**Fix.** That correction is gone. The first view that it sees counts.

**Test.** `a_command_that_began_without_a_root_undoes_no_later_one`, among the tests of the commands. It fails without the fix.

**Cost.** If that view was behind, as just after a power loss, the command refuses, and has to be run again: 8 times of 18 where an order had come just before the loss, and 4 of 4 where a lagging replica of the root started first.
So did a `restart --cancel` that started before the `restart` had given its order. A command that saw no view at all was still unguarded.
Since then [the root's logs count too](cut-off-without-view.md), which ends the first kind of refusal, and [a cancel does not wait](cancel-loses-to-restart.md).
