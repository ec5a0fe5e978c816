---
status: fixed
---
# forced-failed-try: a try that had failed took effect after `force`

**How it showed.** A program was told that its try had failed. The home was then forced on from a deposed leader, and the write appeared. A test demanded that. This is also the row failed-try-takes-effect.

**Found by.** The review of `b30b8ef7`, as the case `forced-failed-try`. The project's earlier records had a form of it (A6).

**Cause.** The deposed leader's log ends in a yes, and only the lost disks show that it was denied.

**Fix.** The cluster waits for its disks. A salvaged backup may still hold such a try, and says so. See [discarded-serve](discarded-serve.md).

**Test.** `a_try_that_failed_takes_no_effect_though_only_a_deposed_leader_is_left`, in `testing/sim/tests/suite/salvage.rs`.

**Cost.** As for [discarded-serve](discarded-serve.md).
