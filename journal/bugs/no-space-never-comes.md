---
status: fixed
---
# no-space-never-comes: an allocation that could not fit was retried for ever

**How it showed.** A section asked for more than was free, and had no answer after 30 s and 288 tries. In the same program a load failed every 2 s, and another thread allocated.

**Found by.** A model, which tested the library of 0.4.0 at its limits.

**Cause.** For 3 s after any sweep, a try that found no room paused for 100 ms before it said so. The heap changed meanwhile, so the refusal became a conflict. Only a refused commit had a bound on that.

**Fix.** An allocation no longer pauses, since a sweep frees the heap at once. And both give up on loads 8 s after the section's first refusal.

**Test.** `an_allocation_that_cannot_fit_is_refused_beside_failing_loads_and_a_busy_heap`, in [room.rs](../../crates/holdfast/tests/sections/room.rs).

**Cost.** None.
