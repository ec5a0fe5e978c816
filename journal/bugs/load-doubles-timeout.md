---
status: fixed
---
# load-doubles-timeout: a step of a load outlasted the timeout

**How it showed.** With the root out of reach, a load's first allocation failed after two timeouts. So did a commit. Among many loads, an allocation could go on losing for longer still.

**Found by.** A model checking a record of clients.

**Cause.** A step runs several sections beside the load, and each had the whole timeout for each of its own waits and tries. A sweep that timed out was ignored, and a chunk was sent twice.

**Fix.** The sweeps before and after a load get a second. A chunk is sent again only in the time that is left since any was saved.
Each wait still gets a second, [or in a sweep half of a short timeout](load-step-passes-timeout.md), so that no healthy home is blamed for time that went elsewhere.

**Tried, and undone.** All of a step's sections shared one deadline, and the load lost its try if one lost after that. A loader 100 ms away, with a timeout of 2.5 s, then never got past a near rival (`far-load-fails-beside-rival`, found by a model reading the fix).
So a step that [keeps losing to other loads](loads-take-turns.md) can still outlast the timeout.

**Test.** `a_loads_first_allocation_has_one_timeout`.

**Cost.** An upload no longer outlives an outage of between one and two timeouts.
