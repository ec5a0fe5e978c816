---
status: fixed
---
# py-misses-interruptions: usual finalizers and handlers passed for a part of the body

**Found by.** A model, in a check of the C++ and Python connectors of 0.4.0.

**How it showed.** If the collector ran them in a body, the sections of `__del__ = close`, of a buffered file's last flush and of a weak reference's callback with a default argument were refused, and nobody heard of it.
A retry dropped the exception of a handler that had turned its first argument into the signal's name, and of a `functools.partial` that walked up by its frame.

**Cause.** [Such frames were known](py-interruptions.md) by a function's name, and by its arguments as they are now.

**Fix.** A callback of the collector's notes the frame in which that has begun, and all that is called from there meanwhile is a finalizer. The callback is native: one in Python could be interrupted by a signal's handler, whose exception the collector would drop.
A frame is also a finalizer if its caller stands at an instruction that can only drop a reference, such as `del`. An installed handler is known by its code, through partials, if any argument is still a frame, or a signal's number or name.

**What stays.** A finalizer that is not called `__del__`, and that a last reference sets off within a call or an assignment to a field, is [still refused a section](py-unmarked-interruptions.md).

**Tests.** Six more ways to interrupt a body, in [test_interruptions.py](../../bindings/python/tests/test_interruptions.py).
