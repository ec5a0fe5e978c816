---
status: fixed
---
# load-step-passes-timeout: a load's first allocation waited a second past the timeout

**Found by.** A model checking its record of clients against the promises.

**How it showed.** With all nodes paused and a timeout of 3 s, a load's first allocation and its retry each took 4 s. In release 0.2.0 they took 6 s.

**Cause.** The sweep before a record is opened got a second, and the opening then got the whole timeout.

**Fix.** The sweep waits for a second, or for half the timeout if that is less. If it has met silence, each wait of the opening is that much shorter.
One deadline for both would also end an opening that [keeps losing to other loads](loads-take-turns.md), and `load` must not return that conflict.

**Test.** `a_loads_first_allocation_has_one_timeout`.

**Cost.** While another load's remains lie at a lost home, the opening bears an outage that is a second shorter.
