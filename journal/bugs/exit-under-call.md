---
status: fixed
---
# exit-under-call: an exit destroyed what another's call was using

**How it showed.** After `errx` on a second thread, other processes' calls saved wrong sums. A plain `exit(0)` crashed half of the time.

**Found by.** The review of `b30b8ef7`, as the case `exit-under-call`. The project's earlier records had a form of it (A13).

**Cause.** `errx` does not go through `exit`'s public name, and the library's own handler was older than a function's static object. And an exit that was heard of did not wait for the run that was under way.

**Fix.** The library also stands in for `__cxa_atexit`, `on_exit` and `quick_exit`. Once the process has been an executor, each new handler is followed by a younger one of the library's, which therefore runs first however the exit began. That handler waits for the runs that are under way, but for its own thread's and a forked parent's, and no other begins. The wait ends after 10 s, since a procedure may hang. Its run does not count either way.

**Test.** `an_exit_of_any_kind_waits_for_the_run_under_way_and_no_other_begins`: six kinds of exit, each in the middle of a run.

**Cost.** An exit waits for one run, or for 10 s if a procedure hangs in it. In a process that has been an executor, each later exit handler takes a second entry of 32 bytes, which `dlclose` does not give back.
