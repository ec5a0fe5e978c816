---
status: fixed
---
# short-programs-choke-nodes: a few thousand short programs stopped every home

**Found by.** A model, in the check of `4d75c084` at its limits.

**How it showed.** About 2,200 programs each made one section at each of 24 homes, on nodes of 128 MiB. Further programs should then be turned away. Instead all homes stopped for good, as in [named-tries-choke-nodes](named-tries-choke-nodes.md).

**Cause.** The same. A node took no entry once the books had reached its limit, and the root refuses programs only a sixteenth past it. The tests of that refusal had no cold pages.

**Fix.** Pages keep a sixteenth of the memory for data, whatever the books take.

**Test.** `shortages::nodes_that_may_have_cold_pages_serve_on_once_short_programs_have_filled_them`, in the simulator.

**Cost.** None beyond that of the other fix.
