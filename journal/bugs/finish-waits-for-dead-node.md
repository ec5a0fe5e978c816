---
status: fixed
---
# finish-waits-for-dead-node: `upgrade --finish` waited for ever, or said Done too soon (fixed)

**Found by** a model testing the operator's tools.

**How it showed.** With nothing to finish and a node down, it waited for that node. The new release's command said Done while every node still ran the old one. The old release's command raised the level, and was then shut out of watching.

**Cause.** Its goal was the newest level of any node that answered, and it waited for every node whether or not it had ordered anything.

**Fix.** The command's own level counts for the goal, and it refuses a goal that it does not speak. Once the level is written, it waits only for nodes that answer.

**A second form.** If a node died after the level was required and before it was written, as just after a founding, a later `--finish` still waited for ever. It now names the node and gives up, as it does before the order.

**Tests.** The cases `finish-waits-for-dead-node` and `upgrade-under-load`. The refusal of the older command has none.
