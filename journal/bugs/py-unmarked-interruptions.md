---
status: open
kind: crashes
summary: Python refuses the section of a finalizer that is not called `__del__`, if a body drops its object's last reference within a call or an assignment to a field. And a retry can drop an `Exception` that another thread injects, if its class gives it arguments.
workaround: Define such a finalizer as `def __del__`. Derive an injected exception from `BaseException`.
tests: [`test_a_finalizer_of_another_name_may_run_a_section_within_a_call`](../../bindings/python/tests/test_interruptions.py)
---
# py-unmarked-interruptions: two interruptions look just like the body's own calls

**Found by.** A model, by reading, while it fixed [py-misses-interruptions](py-misses-interruptions.md). The test shows the first.

**Cause.** Python marks no such frame. With `__del__ = close`, the frame that `leases.clear()` sets off has the code, the arguments and the caller's instruction that `lease.close()` would have.
An injected exception that has arguments, and that arrives as a C function returns, looks like that function's own error.

**What was tried.** The collector's callback, the caller's instruction and an exception's empty arguments tell the other forms apart. Taking every call of a class's `__del__` code for a finalizer was reasoned: it would let `lease.close()` in a body commit once for each try.
