---
status: fixed
---
# py-conflict-becomes-generator-exit: a conflict in a closing generator ended the worker

**Found by.** A model that tested the fix for [injected exceptions](py-interruptions.md). No release had it.

**How it showed.** A body closed a generator, whose `finally` met a conflict. `run` did not retry, and raised a bare `GeneratorExit`.

**Cause.** What `close` and `throw` send into a generator has no arguments, and begins at no `raise`. So it passed for an exception from another thread.

**Fix.** An exception that begins where a generator or a coroutine is suspended is the body's own.

**Test.** `test_a_conflict_in_a_generator_that_the_body_stops_is_retried`, in [test_interruptions.py](../../bindings/python/tests/test_interruptions.py).

**What the fix broke.** A model that tested it injected a timeout into a generator expression, and 37 of 40 were dropped: they arrive at `RESUME`, which had counted as a place of suspension. It no longer does. From Python 3.13 an exception of `throw` may begin there too; it then leaves `run` with nothing saved, which is the safe side. Only 3.11 was run. The test is `by_injection_into_a_generator`.
