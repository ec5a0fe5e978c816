---
status: fixed
---
# two-blank-ends: `status` said to bring back a node that was running

**Found by** a model rerunning the cases on a crowded machine, in one run of five.

**How it showed.** Three nodes were stopped, and the ends of two logs were zeroed. The root then waited for `give-up`, and `status` advised starting a node that was running.

**Cause of the wait,** by reading. The root logs a program's fence 2.25 s after it has left, and the case stops the nodes 1.5 s after its program has left, or later on a crowded machine. So the leader may log the fence when its followers have just stopped.
The case then zeroes the only copy of an entry that the end record still names. To the nodes that is a write which the leader confirmed together with a disk that has since gone back, so [condition 5](../../crates/core/replication/recovery.md#by-a-recovery-election) waits.
The repair is promised only while each entry is intact somewhere. No order of stopping avoids such an entry, since a leader cannot know that its followers are about to stop.

**Cause of the advice.** One sentence served for nodes that are down, and for nodes that run on a disk which has lost something.

**Fix.** For a node that runs, `status` says that its directory may have lost entries, and to check its volume and `--dir` before giving it up.

**Test.** `nobody_is_told_to_start_a_node_that_runs`.
