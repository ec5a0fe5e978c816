---
status: fixed
---
# executor-surroundings: a call computed with another process's locale, stack or thread-locals

**How it showed.** Half of a busy line's calls read "12.50" as 12, and committed that (`executor-locale`). A call that needed 12 MiB of its 64 MiB stack killed two processes (`deep-call-kills-other`).
With Clang, a `plain::call` ran a `thread_local`'s initialiser in a process that never used the variable (`executor-thread-local`).

**Found by.** Models testing the C++ clients and the connectors.

**Cause.** A procedure's id covered its code, its declared state and the floating-point mode, and nothing else that the C library keeps. An executor always had 8 MiB of stack. Clang's pass called the initialiser unguarded.

**Fix.** The id that a call is sent under also covers its *surroundings*: the locale, `TZ`, and the stack's size, rounded up to a power of two. They are read when the call is sent, since programs call `setlocale` after they attach.
Had they been fixed at the definition, like the floating-point mode, all calls of such a program would have stayed in their threads. The process then offers all its procedures in those surroundings too.
An executor compares the locale and the zone before and after each run, and ends when it needs a larger stack. A thread with a locale of its own runs its calls itself.
The machine's default zone counts too, and whether its processor has FMA, by which the C library picks its `sin` and `exp`. Clang's pass declines before a thread-local's initialiser.

No executor can match a stack with no limit, or know a fiber's. It has 1 GiB for those, or about a 64th of `ulimit -v`.
With the smaller one, a call of 80 MiB from an unlimited stack killed two programs (`deep-call-under-limit`, found by a model testing the clients). Such a thread now runs its calls itself, at the speed of sections. The case of that name tests it.
At first it read `TZ` itself, and crashed beside `setenv`. [It now reads it safely](executor-misses-zone.md).

**Tests.** `a_call_runs_in_its_callers_locale_and_time_zone_and_with_as_much_stack`, `an_executors_stack_has_a_cap_and_a_call_that_has_more_stays_in_its_thread`, `no_executor_initialises_a_thread_local_for_a_block`, and the case `setenv-crashes-executor`.

**Cost.** One system call for each call that is sent, and two looks at the locale for each run. Processes that differ in any of this take turns at a busy line.
