---
status: fixed
---
# own-scope-taken-for-foreign: a body committed half a transfer after it had resumed a fiber

**Found by.** A model reading the fix of [greenlets-reuse-marks](copied-stacks-look-alike.md), which made it. No release had the bug.

**How it showed.** Fibers copied their stacks in and out of a local array of `main`. One held the thread's first scope. `main` ran a body that debited, resumed that fiber, and credited. Only the debit was saved.

**Cause.** A scope is taken for another fiber's if the frames above it hold an older mark which it did not see. That assumes that those frames do not change, but the array did.

**Fix.** The mark of a scope that was never walked for counts so only in the frame that made it. It costs nothing.

**Test.** `cpp::each_fiber_follows_pointers_through_its_own_section`, in its case `a_body_may_copy_a_fibers_stack_back_into_its_callers_frame`.
