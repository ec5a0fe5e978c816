---
status: fixed
---
# greenlets-still-mix: a greenlet's mark survived in another's buffer (fixed)

**Found by.** A model reading the fix of [shared-stack-fibers-mix](shared-stack-fibers-mix.md). Release 0.2.0 has it too.

**How it showed.** Two greenlets called two functions of one library, each with a `Using` and a buffer of a few KiB. One's credit went into the other's section.

**Cause.** A binding calls all its functions from one place, so both frames had the same end and return address. And the second's mark lay unwritten in a buffer of the first's callee.

**Fix.** The mark must lie in the very frame that held it at first, which its fiber restores. A scope also counts as within another only if the other's frame has not grown by more than a few words.

**Not built.** Comparing the frames' functions would not do: GCC moves a function's rare paths into another.

**Cost.** If the frame of a `Using` has since grown by `alloca` or by large arguments, the accesses of an inner section each walk the stack.

**Test.** `test_so_do_two_whose_frames_cover_each_other`, in Python's `test_greenlets.py`.
