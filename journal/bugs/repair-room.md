---
status: fixed
---
# repair-room: one bad bit was never repaired on a disk that was half full

**How it showed.** The data took 95% of what the nodes accept. One bit rotted, and the node restarted. It stayed damaged, with room for the whole replica free.

**Found by.** The review of `b30b8ef7`, as the case `repair-room`.

**Cause.** The node counted the damaged replica as empty, and so asked for its room a second time, beside the damaged files. Storage counted the log that it kept for the repair as room that was lost, and let the reserve shrink to the other replicas' size. A disk that then counted as full was sent no copy. We found one more cause while testing: after a restart no home wrote a checkpoint until the root had answered, and the root could not log its election until one was written.

**Fix.** What was salvaged counts as the replica's pages, and a damaged replica's claim never waits for trimming. Kept files count as the node's own, and the reserve stays as large as a damaged checkpoint. A damaged replica is copied or saved whenever that fits, even on a disk that counts as full. Checkpoints no longer wait for the root.

**Test.** `cramped::` in the simulator's suite fills the disks until writes are refused, and damages a page, a whole checkpoint or the log.

**Cost.** None.
