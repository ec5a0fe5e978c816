---
status: fixed
---
# dead-callers-results-stay: the results of a dead process's last calls were kept for good

**How it showed.** Once such results filled a home's share, all its calls ran in their callers, at the speed of sections. Nothing was lost.

**Found by.** A model reading the documents.

**Cause.** A witness kept a result until its caller had acknowledged it, so that a call never ended in doubt. It cannot tell a dead caller from one that is paused or cut off.

**Fix.** At level 3 they [expire](../decisions/expiry.md) a day after the caller's fence. A caller that comes back later gets `HF_FORGOTTEN`.

**Test.** The end of `results_that_nobody_fetches_are_bounded_and_none_is_dropped`.
