# lost-checkpoint-drops-dispute: a dispute's record goes with a lost checkpoint (open)

**How it shows.** A home of two is in dispute, and the wrong replica leads. The right one loses its whole checkpoint, takes the other's state, and loses power within a second. The cluster is then healthy, and serves bytes that nobody wrote. It showed in seven runs of seven.

**Found by.** A tester of the fix for [damage-forgets-dispute](bug-damage-forgets-dispute.md), on real processes. The first difference was forged in a stopped node's checkpoint, under good checksums.

**Cause, by reading.** A start drops a group whose checkpoint is beyond repair, and then ignores the dispute's record in its log. The replica hears of the dispute again only a second later.

**Left to try.** No fix has been tried yet. A start could keep each group's last such record apart from the group.

**Test.** None yet. In the simulator, a second power loss at each of 39 moments did not show it; which replica led there was not controlled.
