---
status: fixed
---
# slow-procedure: a procedure that was sometimes slow cost others 4 s

**How it showed.** With no fault, one run in thirty of some procedure took 300 ms. Quick calls of another procedure, on another line, took up to 4 s.

**Found by.** The review of `b30b8ef7`, as the case `slow-procedure`.

**Cause.** The executor declined a procedure only after four slow runs in a row, and any quick run ended the row.

**Fix.** Only time ends the row: four times as long as the last slow run took.

**Test.** `quick_runs_in_between_do_not_let_a_slow_procedure_hold_the_executor` and `a_procedure_that_is_seldom_slow_is_not_declined`, in `space/calls/executing.rs`, on made-up times.

**Cost.** All calls of such a procedure run in their callers for most of the time, the quick ones too.
