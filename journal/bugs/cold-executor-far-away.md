---
status: open
kind: slow
summary: Over hops of 10 ms, thousands of calls on linked data can take just over 2 s when an executor takes over from one that has died.
workaround: Keep the machines closer.
tests: [`a_cold_executor_keeps_the_bound_over_hops_of_ten_milliseconds`](../../testing/sim/tests/distant/main.rs)
---
# cold-executor-far-away: a new executor takes over a second to get its lines (open)

**How it shows.** In the simulator, 5,000 threads call flat out on 256 pairing heaps, over hops of 7 to 14 ms. In four seeds the slowest call takes 1.4 to 1.7 s at the start, and 1.9 to 2.1 s when the executor's machine loses power. With hops of 2 to 4 ms those are 0.4 and 1.3 s.

**Found by.** The simulator's `distant` tests.

**Cause.** A successor gets its first calls 0.7 s after the death, and they have waited up to 0.3 s at the old one. The slowest are on quiet queues. Such a call waits for 15 to 20 lines, one after another, and for two or three of them behind a call that runs in its caller. Then it waits 0.2 s for its batch and the one before.

**What was tried.** [Fewer misses](../decisions/executor-misses.md) took the worst from 2.6 s to 2.1. [Holding fewer calls behind another's miss](../decisions/calls-on-linked-data.md#what-did-not-help) gained nothing. Nor did [two more changes](../trials/cold-executor.patch).
Asking for a successor after 0.3 s of silence brought its first call 40 ms sooner, and left the slowest at 1.9 to 2.1 s. Summoning every call that wants a line which a waiting call has gathered gave 1.9 to 2.5 s. A standby that has the busiest lines may still help.

With [fewer summons and a cheaper call](../decisions/executor-thread.md), the test's own seed takes 2.4 s.
