---
status: fixed
---
# calls-stuck-at-thread-limit: calls waited for an executor that could not start

**How it showed.** A program at its limit of threads (`ulimit -u`) was the only caller of a procedure. Once their line was busy, its calls each waited for the whole timeout, and ended in `HF_UNAVAILABLE`, which named a healthy home. In 20 s, 2 succeeded and 60 failed.

**Found by.** A model that tested the client libraries, on real processes.

**Cause.** An executor takes two threads. A volunteer that could not start them said nothing, since the home would ask another caller. With no other, the home asked the same one for ever, and the waiting calls kept the line busy.

**Fix.** Such a volunteer recalls the calls of that procedure that its compute node has sent. They are withdrawn as at a timeout. Each runs in its caller once the witness has logged that, and one that an executor has committed first returns as ever. No format changed.

**Test.** `a_process_that_cannot_start_an_executor_runs_its_calls_itself`, in `crates/ffi/tests/suite/calls.rs`, refuses the first thread and then the second.
In the simulator: `the_calls_of_a_process_that_cannot_volunteer_all_come_back` and `a_recalled_call_either_comes_back_or_takes_effect`. The case that showed it now has 423 calls succeed in 12 s, and none fail. With one spare thread, 737 succeed and none fail.

**Cost.** None for a process that can start threads. One that cannot is still slow on a busy line: it does not remember the failure, so each call that is sent waits for the home's question and the next poll.
The home asks one compute node every 0.2 s, so by reading, a dozen or more that all cannot start threads would wait for over 2 s. That was staged and fixed later: [many-programs-at-thread-limit](many-programs-at-thread-limit.md).
