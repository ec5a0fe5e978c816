---
status: open
kind: slow
summary: Calls about one line wait for seconds, if more come at once than one thread can run in that time. On 16 machines with 10,000 threads flat out, `queues --calls` makes 0.4 of `rewrite`'s rate, and its slowest calls take 1.9 to 3.8 s. On 64 it makes 0.16, and they take up to 8.3 s.
workaround: Keep procedures short, or spread the calls over more lines.
tests: [`calls_about_one_line_keep_the_bound`](../../testing/sim/tests/suite/calls/saturated.rs)
---
# executor-saturates: calls wait for seconds when more come than one thread can run (partly open)

**How it showed.** On 64 machines, calls took up to 11 s once the executor was [at its limit](../decisions/successors.md#results), with 7,000 to 16,000 calls a second. In the simulator, 3,000 calls of 1 ms each came at once, and the last took 3.05 s.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row T3.

**Cause.** One thread runs all the busy calls, and nothing limited the wait for it.

**Fix.** While over a second of runs waits for the thread, a slow procedure's call is declined, and runs in its caller, if at most 32 calls are about its address. At first any call was that had waited a second, and [that fed itself](../decisions/calls-on-linked-data.md).

**Still open.** A larger crowd goes on waiting. One line is serial: its calls take the sum of their runs, wherever they run, and as plain sections each takes a commit besides.
We tried declining those too, and the last of 3,000 then took 4.2 s in place of 3.05 s. Only an error could end such a call sooner, and a program that wants one can set a timeout.
[On RACK](../runs/final-clusters.md#rack), `queues --calls` misses the 2 s in two runs of three, with no fault. In [earlier slow logs](../runs/rack-linked.md) its slowest calls waited 0.9 s for the thread, and then missed about twenty lines one by one.
On [FLEET](../runs/final-clusters.md#linked-data), at three quarters of its best rate, the thread already had 71% of a core. Calls took up to 8.3 s with no fault, and 2.6 to 4.5 s at each fault. Those were not traced.

**Test.** `calls::saturated::calls_about_many_lines_go_back_to_their_callers_in_time`. For the rest, `calls_about_one_line_keep_the_bound` is expected to fail.

**Cost.** One more count for each call in the executor. A declined call takes its lines from the executor. The rule has not been measured on many machines.
