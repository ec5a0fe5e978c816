# load-step-passes-timeout: a load's first allocation waits a second past the timeout (open)

**Found by.** A model checking its record of clients against the promises.

**How it shows.** With all nodes paused and a timeout of 3 s, a load's first allocation and its retry each take 4 s. In release 0.2.0 they took 6 s.

**Cause.** The sweep before a record is opened gets a second, and the opening then gets the whole timeout.

**No fix was tried.** One deadline for both would also end an opening that [keeps losing to other loads](bug-loads-take-turns.md), and `load` must not return that conflict.

**Test.** The last part of `a_loads_first_allocation_has_one_timeout`, which is expected to fail.
