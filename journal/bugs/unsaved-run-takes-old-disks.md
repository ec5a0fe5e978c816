---
status: fixed
---
# unsaved-run-takes-old-disks: after a killed run, the next went on from disks that had been put back

**Found by** a model that tested `holdfast run` and the operator's tools of 0.4.0 from outside.

**How it showed.** A run was killed, and its `--disks` were put back to an earlier run's. The next run served that state, exited with 0, and replaced the last backup, which could be newer than the disks.

**Cause.** Only a save recorded [how far the logs had got](most-disks-put-back.md), so an unsaved run's disks were checked against nothing.

**Fix.** A run also records those positions just before its program starts. If it does not save, the next run's nodes compare their directories with them before they serve. One that is behind stops the start, and `--accept-loss` goes on. Empty and damaged replicas pass, since their groups can tell those.
Going by the disks' marks was suggested, but those are for a whole machine, and miss single directories and a run without `--disks`. Counting whether the old ones are a minority would have to let them vote first, and then a second attempt finds them long enough.
So the cost is that one old disk, which could have caught up, now takes `--accept-loss` after a killed run. A copy from *during* that run is still [like a power loss](every-copy-is-old.md).

**Tests.** `disks_from_before_a_run_that_was_killed_are_refused_however_often_they_are_tried`.
