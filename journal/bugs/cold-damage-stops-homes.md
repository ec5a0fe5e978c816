---
status: fixed
---
# cold-damage-stops-homes: after a power loss, one damaged cold disk kept two whole ones from electing a leader

**Found by** a model that tested storage, as the case `cold-damage-stops-homes`.

**How it showed.** With more data than memory, one disk had a flipped bit in an entry that its peers had trimmed, or a checkpoint that was cut short. The home never got a leader, and that node restarted every 1.3 s.

**Cause.** Such a replica needs a peer's whole state, and takes no part in the recovery election until it has done what it can. The state was loaded warm, dropped when it outgrew the memory, and fetched again for ever.

**Fix.** A state that may not fit also goes to a file, and its pages are evicted as they come. That file then serves as a spill does. If the disk has no room for it, the replica has done what it can, and lets the others go on.

**Not chosen.** Only the second half would have been simpler. But two damaged disks beside one whole one would then be `LOST`, where warm nodes repair each other.

**Tests.** `checkpoints_that_are_cut_short_in_a_power_loss_are_repaired_within_the_memory` and `a_damaged_node_with_no_room_for_a_peers_state_keeps_nobody_waiting`.

**Cost.** The state is written twice: as it comes, and as the replica's own checkpoint. The election waits for both, as it does for a warm replica's repair.
