---
status: open
kind: slow
summary: C++ calls that keep throwing take three quarters or more of the other callers' rate on their line.
workaround: Return a value where failure is common.
tests: [`one_thread_whose_calls_throw_leaves_the_others_half_their_rate`](../../testing/sim/tests/suite/calls/sharing.rs)
---
# throwing-calls-slow-others: C++ calls that throw take most of the other callers' rate (open)

**How it shows.** One thread whose calls all throw [left 64 others a quarter of their rate](../decisions/lambdas.md#exceptions). In the simulator it leaves sixteen a fifth.

**Found by.** A measurement of C++ calls, on real processes. The review of `b30b8ef7` listed it as row T21.

**Cause.** An exception cannot travel, so the executor declines the call, and it runs again in its caller. That is a plain section, which takes the busy line from the executor each time.

**Why it is open.** The second run could do without the line on a snapshot, with its writes kept private. There is no such kind of try, and none was built.

**Test.** `calls::sharing::one_thread_whose_calls_throw_leaves_the_others_half_their_rate` takes the same steps in the simulator, without C++. It is expected to fail.
