# call-sees-passing-zone: a call runs in a time zone that its executor's program has set for a moment (partly open)

**Found by.** A model testing the clients.

**How it showed.** Eight programs of one thread each set `TZ`, converted a time and put it back, 200 times between calls. In 10 s, 4 to 43 calls saved 9 o'clock for midnight.

**Cause.** An executor [looks at the zone and the locale](bug-executor-misses-zone.md) before and after each run. That misses a change which is undone in between.

**Fix.** Once an executor has seen them change twice, its process executes nothing more, and runs its own calls as sections. A program that keeps switching is mostly seen before it does harm.

**What is open.** A change that is made and undone within one run, before that. The zone belongs to the whole process, and the C library keeps no count of its changes: `setenv` even puts the same string back at the same address.
Only a mark in the program's environment, or a `setenv` of the library's own, would show one. Neither was built: the first breaks programs that keep a string from `putenv` or own the list, and the second misses those that load the library late.

**Test.** `no_call_counts_that_has_run_in_a_passing_zone`, whose first part is expected to fail.

**Cost.** Such a process's calls run at the speed of sections from then on.
