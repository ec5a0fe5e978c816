---
status: open
kind: slow
summary: Each process that dies leaves the results of its last calls at their homes. Once they fill a home's share, its calls run at the speed of sections.
workaround: Keep results small, or give the nodes more memory.
tests: [`results_that_nobody_fetches_are_bounded_and_none_is_dropped`](../../testing/sim/tests/suite/calls/leftovers.rs)
---
# dead-callers-results-stay: the results of a dead process's last calls are kept for good (open)

**How it shows.** Once such results fill a home's share, all its calls run in their callers, at the speed of sections. Nothing is lost.

**Found by.** A model reading the documents.

**Cause.** A witness keeps a result until its caller has acknowledged it, so that a call never ends in doubt. It cannot tell a dead caller from one that is paused or cut off.

**Why it is open.** No fix was built. Any rule that drops such a result, by age or for room, can leave a caller that returns with a call that committed and has no result. That would trade speed for a promise.

**Test.** The end of `results_that_nobody_fetches_are_bounded_and_none_is_dropped`, which is expected to fail.
