---
status: fixed
---
# shared-stack-fibers-mix: greenlets wrote through each other's C++ section (fixed)

**Found by.** A model testing the fix of [fiber-writes-to-other-section](using-across-await.md). Release 0.2.0 has it too.

**How it showed.** Two greenlets called a C++ library's transfer, whose body yielded in a callback. The first committed only its debit.

**Cause.** Fibers were told apart by their stacks' addresses. Greenlets copy their stacks in and out at the same addresses, so the second body seemed to lie within the first.

**Fix.** Each `Using` holds a number of its own, which is swapped with the stack. A scope counts as the caller's only if that number is in its place, [in the frame that held it](greenlets-still-mix.md).
A greenlet may still seem to lie within another, which may go on first. So each access in an inner scope checks that the return addresses up to the oldest scope are still there, and walks its stack if not.

**What failed.** At first that check looked only at the number. A large frame of the outer greenlet can cover it and leave it unwritten, and then half a transfer was committed again.
That was a greenlet started inside another's section. [Walks now end at a greenlet's start](stack-walk-crashes-greenlets.md), so it no longer seems to lie within it.

**Cost.** An access in an inner section took 14 to 18 ns, against 8 to 9 in an outer one, and takes more for each frame between the two.

**Tests.** `test_each_greenlet_follows_pointers_through_its_own_section` and `test_so_does_one_that_has_started_another_within_its_section`, in Python's `test_greenlets.py`.
