# load-doubles-timeout: a step of a load outlasted the timeout

**How it showed.** With the root out of reach, a load's first allocation failed after two timeouts. So did a commit. Among many loads, an allocation could go on losing for longer still.

**Found by.** A model checking a record of clients.

**Cause.** A step runs several sections beside the load, and each had the whole timeout for each of its own waits and tries. A sweep that timed out was ignored, and a chunk was sent twice.

**Fix.** A step's sections share one deadline. If one loses after that, the load loses its try, and keeps its age. The sweeps before and after a load get a second. A chunk is sent again only in the time that is left since any was saved.
Each wait still gets a second, so that no healthy home is blamed for time that went elsewhere.

**Test.** `a_loads_first_allocation_has_one_timeout`.

**Cost.** An upload no longer outlives an outage of between one and two timeouts.
