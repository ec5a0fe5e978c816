---
status: fixed
---
# throwing-calls-slow-others: C++ calls that throw take most of the other callers' rate

**How it shows.** One thread whose calls all throw [left 64 others a quarter of their rate](../decisions/lambdas.md#exceptions). In the simulator it leaves sixteen a fifth.

**Found by.** A measurement of C++ calls, on real processes. The review of `b30b8ef7` listed it as row T21.

**Cause.** An exception cannot travel, so the executor declines the call, and it runs again in its caller. That is a plain section, which takes the busy line from the executor each time.

**Fix.** Its coordinator was not told of a turn for which nobody else waited, so an executor did not respect that turn. [Now every turn is a reservation](../decisions/one-window.md#one-reservation).
In the simulator the others keep 71% of their rate, while 140 calls a second throw. It was not measured again in C++.

**What stays.** The second run could do without the line on a snapshot, with its writes kept private. There is no such kind of try, and none was built.

**Test.** `calls::sharing::one_thread_whose_calls_throw_leaves_the_others_half_their_rate` takes the same steps in the simulator, without C++.
