---
status: open
kind: slow
summary: Over hops of 10 ms, thousands of calls on linked data can take 2 to 2.6 s while an executor starts or takes over.
workaround: Keep the machines closer, or start the load gradually.
tests: [`a_cold_executor_keeps_the_bound_over_hops_of_ten_milliseconds`](../../testing/sim/tests/distant/main.rs)
---
# cold-executor-far-away: a new executor takes over a second to get its lines (open)

**How it shows.** In the simulator, 5,000 threads call flat out on 256 pairing heaps, over hops of 7 to 14 ms. The slowest call takes up to 2.4 s at the start, and 1.9 to 2.6 s when the executor's machine loses power. With hops of 2 to 4 ms those are 0.6 and 1.2 s.

**Found by.** The simulator's `distant` tests.

**Cause.** A successor gets its first calls about a second after the death. A call then waits for some ten lines, one after another, and 0.2 s for its batch and the one before. At the start, calls also wait for the heads of queues that are not yet busy, at which plain sections take turns.

**What was tried.** [Holding fewer calls behind another's miss](../decisions/calls-on-linked-data.md#what-did-not-help) gained nothing. Fewer misses, or a standby that has the busiest lines, should.
