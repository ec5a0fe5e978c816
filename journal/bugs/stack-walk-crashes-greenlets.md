---
status: fixed
---
# stack-walk-crashes-greenlets: walking a greenlet's stack crashed (fixed)

**Found by.** A model reading the fix of [heap-using-not-found](heap-using-not-found.md), which added one such walk. Release 0.2.0 made none.

**How it showed.** A gevent worker that had once slept called C++, and got `SIGSEGV`. It took a nested section, a `Using` that a constructor had made, or a section beside another greenlet's.

**Cause.** The frames that started a greenlet lie above its own, and are not restored with it. Once it is resumed from another depth they are garbage, and libgcc follows a return address before it reports it.

**Fix.** The walks for bodies and for scopes are one function, which stops at the first frame of greenlet's own module (`crates/holdfast/src/callers.rs`). It knows that by the file's name, so a Python with greenlet built in is not covered.
A greenlet that was started inside a C++ body is therefore no part of it, as in Python.

**Cost.** One look-up of a module for each frame. Before glibc 2.35 that is `dladdr`, which is much slower, and no test runs that way. Neither was timed.

**Test.** `test_a_greenlet_outlasts_the_frames_that_started_it`, in Python's `test_greenlets.py`.
