---
status: fixed
---
# backup-gets-no-answer: a stall of 10 s at its start ended a backup

**Found by** eight copies of the tests of `run` on two cores.

**Cause.** Each later step of a backup waits for a minute, but it attached like any program, within 10 s. Why the root took that long on those cores was not traced.

**Fix.** It attaches again for up to a minute, as long as the root has a leader or a silent replica. A cluster that is stopped or restoring is reported as soon as before.

**Test.** `a_backup_outlasts_a_stall_of_the_root_at_its_start`.
