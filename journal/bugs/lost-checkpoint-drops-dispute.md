---
status: fixed
---
# lost-checkpoint-drops-dispute: a dispute's record goes with a lost checkpoint

**How it shows.** A home of two is in dispute, and the wrong replica leads. The right one loses its whole checkpoint, takes the other's state, and loses power within a second. The cluster is then healthy, and serves bytes that nobody wrote. It showed in seven runs of seven.

**Found by.** A model that tested the fix for [damage-forgets-dispute](damage-forgets-dispute.md), on real processes. The first difference was forged in a stopped node's checkpoint, under good checksums.

**Cause.** A start dropped a group whose checkpoint was beyond repair, and then ignored the dispute's record in its log. The replica heard of the dispute again only a second later.

**Fix.** Storage hands over each group's last such record whatever else is damaged, and a start keeps it apart from the group. Only a replica that was outvoted forgets it.

**Test.** `disks::suspects::a_dispute_outlasts_the_loss_of_a_whole_checkpoint_and_then_of_power`, in the simulator. It holds the election back until the power has failed again.

**Cost.** None.
