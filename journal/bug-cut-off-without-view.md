# cut-off-without-view: a command that has seen no view can undo a later one (open)

**How it shows.** `remove` reaches only one node, which has restarted behind the cut. Others remove a node and add it again. The cut heals within 20 s, and the first command removes it. No data is lost.

**Found by.** A tester of the fix for [cut-off-before-order](bug-cut-off-before-order.md), on real processes.

**Cause.** That node has no view, so the command has no last order to compare with. It acts as one that began when the cut healed.

**Why it is open.** No fix has been tried. To refuse whenever the first look has no view would refuse most commands after a power loss.

**Test.** None yet.
