---
status: fixed
---
# exit-under-dlopen: C procedures ran on while a process that had loaded the library late exited

**How it showed.** Where the executable did not itself link to the library, lambdas stayed in their callers, but C procedures still ran for others while exit handlers destroyed their data. The header made that the program's problem.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row A14.

**Cause.** Only a library that is ahead of the C library can stand in for it. The check was in the C++ header, and so missed C.

**Fix.** `hf_define` has the check. Such a process's calls run as plain sections in their threads, so it is never asked to execute.

**Test.** `a_process_whose_exit_would_go_unheard_executes_no_calls`.

**Cost.** Calls from such a process, as from an interpreter, have the pace of `hf_run`.
