# many-programs-at-thread-limit: calls timed out before their programs were asked to execute

**How it showed.** 64 programs, all at their limit of threads, called one procedure on one line. About half of the calls ended in `HF_UNAVAILABLE` (234 of 480), in a healthy cluster. The counter stayed exact.
It is what was left of [calls-stuck-at-thread-limit](bug-calls-stuck-at-thread-limit.md).

**Found by.** A tester who tried to break that fix, on real processes.

**Cause.** A program learned that it could not start an executor only when a home asked it to, and a home asks one every 0.2 s. To ask 64 takes longer than the timeout.

**Fix.** A program whose call has waited for 1 s tries to start two idle threads, unless it has an executor. If it cannot, it recalls its calls as a volunteer would, and sends none for 5 s. No format changed.
Both halves are needed. To remember a volunteer's failure would leave the first calls waiting for 13 s. And without the 5 s, the one program of the 64 that did have threads was not asked in time, and its first two calls failed.

**Test.** `no_call_times_out_among_dozens_of_processes_that_cannot_start_an_executor`, in `crates/ffi/tests/suite/calls.rs`, has 80 compute nodes. In one run the last can start threads, and in the other none can start the second.

On real processes, for 25 s each, no call failed and the counter was exact:

| Programs at the limit | Calls | Median | Longest |
|---|---|---|---|
| 64 of 64, the case that showed it | 8,652 | 0.32 s | 1.59 s |
| the same, while nodes are killed and paused | 8,114 | 0.32 s | 2.17 s |
| 63 of 64 | 164,772 | 0.01 s | 1.51 s |
| none | 176,432 | 0.01 s | 0.13 s |

**Cost.** A sent call's thread now sleeps with a timer, whose price was not measured. A program whose calls wait for over a second starts two short-lived threads a second.
One that lacks threads cannot tell a missing executor from a slow one. So behind a saturated executor too, it runs its calls itself for 5 s, and they fight that executor for the line.
A program that has threads still waits for its turn to be asked. Among many hundreds that lack them, that would by reading take over 2 s. That was not staged.
