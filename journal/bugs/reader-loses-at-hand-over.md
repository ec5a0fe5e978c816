---
status: fixed
---
# reader-loses-at-hand-over: a read-only try lost when a home changed its leader

**How it showed.** A read-only try got `HF_CONFLICT` for a page that was written since it began, if the page's home had changed its leader meanwhile, even by plan. In runs with faults, over half of the long readers lost.
Two simulated runs had a reader fail with no fault in sight (`reader-fails-with-no-fault`).

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row O2.

**Cause.** Old versions lived only in the leader's memory. A hand-back waited for a reader only once that had been the oldest for a second, and a move or a rolling restart never did.

**Fix.** Every replica keeps the versions, by the same code, and takes them along when it begins or ceases to lead. Followers already got the root's list of readers with each pulse. Conflicting writes are in the order of their times in the log, as they are at a leader.
A replica's versions begin at the latest change that it had when it first heard of the readers, and begin anew whenever a checkpoint, a copy or a repair puts pages into it. It refuses what lies before that. In a salvage a new leader starts with none, as before.

A replica that has started or been copied lately lacks the older versions. So a hand-back, a move or a rolling restart picks a successor that has been well for longer than any reader has been open, or waits for one.
A leader in trouble does not wait, and a failover cannot: [that much is still open](versions-lost-at-restart.md).

Three faults in that wait were [found and fixed later](wait-for-readers.md).

**Test.** All of `versions::` in the simulator, first `a_reader_outlasts_a_change_of_leader`.

**Cost.** A follower now copies the bytes that it overwrites, and keeps a time for each line: 512 bytes for a page that was written in part, which the quota always allowed for. Its old versions share the same half of the budget, and get what the node's leaders leave.
While long readers are open, each step of a move or a rolling restart may wait for them, 30 s or so, and a minute at most. No format changed.
