---
status: limit
kind: unseen-code
summary: A shared procedure in C or Rust that uses the time zone or C++'s global locale gets another one, if its executor's program sets that and puts it back within one run. Those belong to the whole process, so that program races with its own procedure, and the C library keeps no count of such changes.
workaround: Set them before you attach, or pass the offset as input.
tests: [`no_call_counts_that_has_run_in_a_passing_zone`](../../crates/holdfast/tests/zones.rs)
---
# call-sees-passing-zone: a call runs in a time zone that its executor's program has set for a moment

**Found by.** A model testing the clients.

**How it showed.** Eight programs of one thread each set `TZ`, converted a time and put it back, 200 times between calls. In 10 s, 4 to 43 calls saved 9 o'clock for midnight.

**Cause.** An executor [looks at the zone and the locale](executor-misses-zone.md) before and after each run. That misses a change which is undone in between.

**Fix.** Once an executor has seen them change twice, its process executes nothing more, and runs its own calls as sections. A program that keeps switching is mostly seen before it does harm.

The locale needs no such luck. The GNU C library counts each `setlocale` in `_nl_msg_cat_cntr`, which it exports, and a run during which that has grown does not count.

**What that leaves.** A zone that is set and put back within one run, before two changes were seen. So is a global C++ locale, if the one that comes back has no name, or comes back just as the run ends.
The zone belongs to the whole process, and the C library keeps no count of its changes. Four ways to get one were built as small C programs, on glibc 2.36, with `TZ` unset, a rule and a zone's name:

| way | how it failed |
|---|---|
| Compare the addresses of the list and of its entry for `TZ`. | It saw a process's first change and missed the second. `setenv` puts the same string back at the same address. |
| Put a copy of that entry in its place, as a mark. | It missed a change where `TZ` is usually unset. And a program that rewrote its string from `putenv` then converted by the old zone, which is a new wrong answer. |
| Put a mark in `tzname`, which the C library sets when it loads a zone. | It missed code that reads `TZ` itself. And a conversion with no change removed the mark too, so calls would fall back whenever any thread logs the time. |
| Give the library a `setenv` of its own, which counts. | It counted both changes in a linked program, and neither after `dlopen`. It also cannot see a rewritten string from `putenv`, and would replace a function of the C library in every program. |

None closes the gap, and the last three change what correct programs do, so none is in the library.

**The end of it.** Only a `plain::call`, which declines before it uses the zone, and an explicitly shared procedure now reach an executor: [unwatched-calls](../decisions/unwatched-calls.md). For the second, a zone is state that it depends on, and which must not change. The guarantees say so.

**Tests.** `no_call_counts_that_has_run_in_a_passing_zone`, and the case `a_time_zone` of `nor_does_one_by_a_constant_a_copy_a_name_or_a_function_pointer`.

**Cost.** A process whose executor has seen two changes runs its calls at the speed of sections from then on. A call runs again in its caller if its run met a `setlocale`, even one that changed nothing.
