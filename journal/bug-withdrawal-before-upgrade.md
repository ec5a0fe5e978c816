# withdrawal-before-upgrade: a copy was trusted after a `trust-disks off` that 0.2.0 had run

**Found by** a model reading the fix of [trust-outlives-withdrawal](bug-trust-outlives-withdrawal.md), as a lead. Another staged it on real processes.

**How it showed.** Five nodes of 0.2.0. One member of a home missed the withdrawal and a write. A second was upgraded, and later started from a copy from the time of trust, while the third was dark. A program read 1 where 2 was committed.
A first staging stopped all nodes at once, and showed nothing: the root then waited for the dark one.

**Cause.** A node recorded only changes of the setting. A note of 0.2.0 has none, which reads as "off", so the upgraded node saw no change.

**Fix.** The first sight of the setting is recorded too.

**Cost.** One more write of the note and the marker, once for each node.

**What is left.** 0.2.0 itself records nothing. If neither the copy's node nor the one that missed the withdrawal has joined the root under this release, they are like machines that [went back with their markers](limits-reviewed.md). `trust-disks off` has not returned in that case, since it waits for every replica.

**Tests.** `trust::nor_does_one_whose_node_was_upgraded_since`, and the case `withdrawal-before-upgrade`.
