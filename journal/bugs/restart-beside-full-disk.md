---
status: fixed
---
# restart-beside-full-disk: a restart beside a disk that had long been full stopped a group

**Found by** a model that read the fixes for full disks. Release 0.2.0 does the same.

**How it showed.** Something else filled one disk of three, and the others committed about 100 MB. Then one of those restarted. Nothing was served until there was room. Nothing was lost.

**Cause.** A newcomer is admitted by an entry that the others commit without it. The full disk would first have had to log all that it had missed, and used up its last segment on that.

**Fix.** A backlog leaves a quarter of that segment alone. A leader that has had no quorum with room for half a second, and would have one with its newcomers, holds a [recovery election](../../crates/core/replication/recovery.md#by-a-recovery-election).
The five conditions are unchanged, and the model already lets any replica stand at any time. The same rule covers a voter that is behind for want of memory.

Having the full disk give up its admission would have been simpler. But then it could not vote beside a dead node, even after room was made.

**Cost.** Such a restart stops the group until the node is back, and for about a second more. A full disk whose backlog needs over three quarters of its last segment now waits for room.

**Test.** `full_disks::the_others_may_restart_beside_a_disk_that_has_long_been_full`. It replaces a case on real processes, which took a minute.
