---
status: fixed
---
# sleeper-vouches: a twin that had slept vouched for an empty disk

**How it showed.** Node 0 hangs, and is replaced under its name. Node 1 and the successor acknowledge a write; among three, node 2 has crashed and is given up for that. Then node 1 loses its disk, and the old node 0 wakes beside it, and beside node 2 if that returns. They served the state from before the write.
This was the form with an empty disk of [twin-in-a-pair](twin-in-a-pair.md) and of [twin-beside-old-disks](twin-beside-old-disks.md).

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as rows L2 and L3.

**Cause.** A replica that has kept running lets its group go on beside an empty disk. The twin counted as one, although its own clock showed that it had slept.

**Fix.** A node that wakes from a pause of over three seconds is no such evidence, until its group has had a leader for two more. The clock only ever makes it wait.

**Test.** `absentees::a_twin_that_knows_that_it_has_slept_does_not_vouch_beside_an_empty_disk`, for two nodes and for three, and the model's `a_twin_that_knows_that_it_has_slept_vouches_for_nothing`.
The storms now wake a twin beside an empty disk in a root of two, which they had spared.

**Cost.** A node that has only paused, and wakes beside an empty disk in a group that needs a recovery election, waits for `give-up`. See `a_node_that_has_slept_goes_on_beside_an_empty_disk_on_the_operators_word`.
