---
status: fixed
---
# unaware-replica-loses-its-side: a replica that was damaged before it heard of a dispute took the other side

**How it showed.** The only right replica had missed the news of a dispute. All nodes lost power, and it came back with a bad entry that its peers had only in checkpoints.
It took a peer's whole state in place of its draft. The home stayed in dispute, but a salvage of that node gave the wrong bytes.

**Found by.** The author of the fix for [bad-bit-costs-right-side](bad-bit-costs-right-side.md), by reading. It was then staged in the simulator.

**Cause.** Only a leader told of a dispute, and a repair needs no leader.

**Fix.** A replica's inventory says whether it knows of a dispute. While any source of a repair does, the damaged replica keeps its draft as if it knew of the dispute itself.

**What is left.** If no peer that has answered by then knows of a dispute, the repair goes ahead. So it does for pages that are [not yet compared](differing-leader-answers.md).

**Test.** `disks::suspects::the_right_side_of_a_dispute_outlasts_damage_from_before_it_has_heard_of_it`, in the simulator.

**Cost.** One byte in an inventory, in wire version 38. Such a replica stays out if it cannot complete its draft, until the dispute ends.
