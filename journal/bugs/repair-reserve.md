---
status: fixed
---
# repair-reserve: a former checkpoint kept the room that a repair needed

**How it showed.** A node was killed after it had written a checkpoint and before it had deleted the former one. One bit rotted in its log, and it was never repaired.

**Found by.** The review of `b30b8ef7`, as the case `repair-reserve`.

**Cause.** While anything was damaged, a start kept every finished checkpoint, in case a damaged base named it. That file had the reserve, so no copy fitted. But the catalogue at a known end of the log has all bases.

**Fix.** A start keeps checkpoints that nothing names only while the log's end is unknown. See also [repair-room](repair-room.md).

**Test.** `cramped::when_the_node_had_yet_to_delete_a_former_checkpoint`, in the simulator's suite.

**Cost.** None.
