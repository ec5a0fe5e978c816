---
status: fixed
---
# restart-fills-own-disk: a restarted node with cold pages filled its own disk

**Found by.** A model, which checked a record of `4d75c084` against the promises. Its case `slow-replay-fills-own-disk` has the same cause.

**How it showed.** A node was killed under steady overwrites, and started again on a disk of six times its data. It never rejoined, and sometimes no new page could be written anywhere.

**Cause.** A node logs during its replay, and can trim nothing. The log took all but the room for one checkpoint, and the replay's spills then took that. Storage counted spills as checkpoints under way, so as room that was about to come back. Hence the disk never counted as full either, and the node went on limiting its homes.

**Fix.** The node names its spills, and storage counts them as taken. During a replay the log leaves room for a spill of all the data, and otherwise its limit does, as far as it stays twice the data. A spill must leave room for a checkpoint. So a disk of any size that `init` prints suffices: on a small one the node logs nothing until it has replayed, and then needs no spill.

**Test.** In the simulator's `shortages`: `a_cold_node_that_logs_during_its_replay_leaves_room_for_its_spills` and `a_cold_node_on_a_small_disk_rejoins_after_a_long_replay`. Without the fix only the first fails, for the room that is left: the simulated node still rejoined.
On four crowded cores the real case passed on `4d75c084` too. With its replay held for 6 s, that release was stuck after the first restart, with 4 MiB free. This one rejoined after holds of 6, 10 and 15 s, with 199 MiB or more free at each look.

**Cost.** With data beyond three quarters of the memory, on a disk of six times the data, the log is about 3.5 times the data in place of 4. So checkpoints write a seventh more. On a disk of under about four times the data, such a node is of no help to its groups until it has replayed.
