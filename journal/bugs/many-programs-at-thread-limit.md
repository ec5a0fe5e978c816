---
status: fixed
---
# many-programs-at-thread-limit: calls timed out before their programs were asked to execute

**How it showed.** 64 programs, all at their limit of threads, called one procedure on one line. About half of the calls ended in `HF_UNAVAILABLE` (234 of 480), in a healthy cluster. The counter stayed exact.
It is what was left of [calls-stuck-at-thread-limit](calls-stuck-at-thread-limit.md).

**Found by.** A model that tried to break that fix, on real processes.

**Cause.** A program learned that it could not start an executor only when a home asked it to, and a home asks one every 0.2 s. To ask 64 takes longer than the timeout.

**Tried, and undone.** In `83f9d827`, a program whose call had waited for 1 s tried to start two idle threads. If it could not, it recalled its calls and ran them itself for 5 s. No call failed then, and the longest took 1.6 s.
But such a program cannot tell a missing executor from a slow one. A second tester had 1,600 threads in limited programs call a healthy executor, and paused the nodes once for 1.3 s.
All left the executor and fought it for the line, which made the next calls wait in turn. The rate fell from 20,000 a second or more to between 100 and 500, and stayed there in three runs of three. That takes only an ordinary fault, so the fix was undone.
To remember only a volunteer's failure would leave the first calls waiting for 13 s.

**Fix.** A program that is asked and cannot start an executor withdraws its calls at once. The witness takes the end of that call for a refusal, and asks the next without waiting. So each costs one entry of the log.
Nobody leaves an executor that exists, since only a witness that has none asks.

**Tests.** `a_caller_that_cannot_volunteer_holds_up_no_other`, in the simulator; and `no_call_times_out_among_dozens_of_processes_that_cannot_start_an_executor`, with 80 compute nodes.

**Cost.** None known.
