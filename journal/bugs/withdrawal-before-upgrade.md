---
status: fixed
---
# withdrawal-before-upgrade: a copy was trusted after a `trust-disks off` that 0.2.0 had run

**Found by** a model reading the fix of [trust-outlives-withdrawal](trust-outlives-withdrawal.md), as a lead. Another staged it on real processes.

**How it showed.** Five nodes of 0.2.0. One member of a home missed the withdrawal and a write. A second was upgraded, and later started from a copy from the time of trust, while the third was dark. A program read 1 where 2 was committed.
A first staging stopped all nodes at once, and showed nothing: the root then waited for the dark one.

**Cause.** A node recorded only changes of the setting. A note of 0.2.0 has none, which reads as "off", so the upgraded node saw no change.

**First fix.** The first sight of the setting was recorded too. A model that read it saw a second form, and a model that checks the promises staged that as `trust-across-going-back`: a cluster ran this release, went back to 0.2.0, and had the setting switched on and off there. The markers still said "off", as of before the promise, so the next upgrade saw no change and the write was lost again.

**Fix.** A node dates the setting anew at each start and each order, since it cannot know what it has missed. That also covers a node whose replica logged the promise while it heard nothing from the root.
The directory's note is written for a change alone. A restart waits for the note, and would otherwise never end on a full disk.

**Cost.** A write of the marker at each start and order. Nothing waits for it.

**What is left.** 0.2.0 itself records nothing. If neither the copy's node nor the one that missed the withdrawal has joined the root under this release, they are like machines that [went back with their markers](../runs/limits-reviewed.md). `trust-disks off` has not returned in that case, since it waits for every replica.

**Ruled out.** After going back, 0.2.0 rewrites a root member's marker without the withdrawal, and the next upgrade might start from the copy. That was staged with five nodes and with three, and lost nothing.
A node runs its homes only once the root has registered it, and it then knows the setting. In the root, 0.2.0 rewrites the marker only after a majority of the others has registered that node, and those have the withdrawal.

**Tests.** `trust::nor_does_one_whose_node_was_upgraded_since`, `nor_does_one_whose_node_has_seen_neither_the_promise_nor_its_withdrawal`, and both tries of the case `withdrawal-before-upgrade`.
