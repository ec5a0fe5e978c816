---
status: fixed
---
# metric-space: `holdfast_healthy` stayed 1 in a space that was all allocated

**Found by** a model checking the promises of 0.2.0.

**How it showed.** `status` said `FULL`, while the metric and the live page said that all was well.

**Cause.** Only `status` read the heap's metadata.

**Fix.** `watch` makes the same look at every fifth survey, and keeps the last result in between.

**Cost.** A few small reads every 5 s. In a crowded heap the search for gaps can delay that sample by a second.

**Test.** `a_space_that_is_all_allocated_is_full_though_nothing_is_written`.
