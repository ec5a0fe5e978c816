---
status: fixed
---
# wide-call-times-out: a call that read a table timed out on a healthy cluster

**How it showed.** A call on a busy counter also read 16,000 records, and ended `Unavailable`. As a section it took 0.4 s.

**Found by.** A model testing the core's transactions.

**Cause.** An executor fetches one line, and runs the call from its start again. It never declined a call that got farther, and the timeout covered all those runs.

**Fix.** It declines a call that has missed 128 times and has been with it for a second. A call that is withdrawn at its timeout for the second time runs in its caller, once the witness has logged that it cannot commit elsewhere.
At the first it is sent again, since one pause would otherwise [set all callers against a healthy executor](many-programs-at-thread-limit.md).

**Test.** `a_call_that_reads_a_whole_table_on_a_busy_line_runs_in_its_caller`.

**Cost.** A long walk in a cold executor starts again in its caller. Under overload, calls that used to time out now compete as sections.
