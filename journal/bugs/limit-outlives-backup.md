---
status: fixed
---
# limit-outlives-backup: writers went on paying for a backup's limit after it had ended

**Found by** [a tester](../runs/checks-0.4-spills.md), reading.

**Cause.** A leader noted until when its writers had used the limit up. One large try under a low limit put that minutes ahead, and no other limit brought it back.
So the home took no write for 2 s after the backup had lifted its limit, and none at all under the next backup's.

**Fix.** The leader keeps the debt in bytes, which are paid off at the current limit.

**Test.** `writers_owe_nothing_once_a_limit_is_lifted_or_has_lapsed`. The write waited for 2.05 s before.

**Cost.** None.
