---
status: fixed
---
# A woken twin and an empty disk made a second cluster

**How it showed.** A machine hung while a third was down, and was replaced. Later it woke in a partition beside one empty or old disk. It served stale data, and acknowledged a write that vanished. This is also `twin-beside-one-empty-disk`, for three nodes.

**Found by.** The review of `b30b8ef7`, as the case `twin-and-empty-disk`. The project's earlier records had a form of it (L2).

**Cause.** The twin's log still had the third member as dismissed, so its recovery election did not wait for the one node that knew better.

**Fix.** Dismissal is removed. See [two-old-disks](two-old-disks.md).

**Test.** `absentees::a_woken_twin_and_an_empty_or_old_disk_wait_for_the_third`.

**Cost.** See [two-old-disks](two-old-disks.md).
