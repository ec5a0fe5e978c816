---
status: open
kind: wrong
summary: A salvage of a halted home can lack confirmed commits, if the right replica's log is damaged and the others have meanwhile trimmed theirs. `force` says that entries are missing.
workaround: Stop the nodes and salvage soon after a halt, or restore a backup.
tests: [`a_halted_replica_whose_nodes_log_is_long_still_lends_its_entries`](../../testing/sim/tests/suite/disks/halts.rs)
---
# halted-lender-drops-log: a halted replica drops entries that a salvage needs

**Found by** the author of the fix for [repaired-lender-drops-log](repaired-lender-drops-log.md), by reading. A model then staged it in the simulator. It was not tried on real processes.

**How it shows.** A home of two replicas halts, and node 0 is right. Node 1's log nears its limit, so it writes a checkpoint. One entry then goes bad on node 0's disk, and the salvage lacks commits. Without the checkpoint it has them all.

**Cause.** A node's groups share one log, so a halted replica still writes checkpoints, which drop its entries. A halted peer takes entries from it, but never its state, which may be the wrong one.

**Why it is open.** It takes a divergence and a damaged disk together, and no fix was built. If the replica wrote no checkpoint, the log could not be trimmed, and the halt of one home would stop the node's others and the root.
Its entries would have to move to a file of their own, beside the checkpoint before them. That is a new stored format, and needs room that nothing has reserved.

**Test.** `a_halted_replica_whose_nodes_log_is_long_still_lends_its_entries`, which is expected to fail.
