---
status: fixed
---
# exit-through-err: `err` and `error` went unheard

**How it showed.** A second thread left by `err` or `error`, and a function's static object was destroyed under a procedure, whose result was saved.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row A13.

**Cause.** See [exit-under-call](exit-under-call.md).

**Fix.** The same.

**Test.** `an_exit_of_any_kind_waits_for_the_run_under_way_and_no_other_begins`, by `errx` and by `error`.

**Cost.** None of its own.
