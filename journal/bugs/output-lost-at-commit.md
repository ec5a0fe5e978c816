---
status: open
kind: wrong
summary: What a plain section printed is lost if its process dies just after the commit. After `Unknown`, so is what went to any file but the standard streams.
workaround: Keep what matters in the space, and print it later.
tests: [`what_a_committed_section_printed_outlasts_its_process`](../../crates/ffi/tests/suite/containers.rs)
---
# output-lost-at-commit: a committed section's output can be lost

**Fixed for the standard streams after `Unknown`. Open for other files then, and for a process that dies.**

**Found by.** A model reading the reference of 0.2.0.

**How it showed.** What a plain section had printed never appeared if the section ended with `Unknown`, or if the process died just after the commit.

**Cause.** Output cannot be undone, so it waits for the commit. `Unknown` undid the try, and dropped it.

**Fix.** What was printed to `stdout`, `stderr`, `cout`, `cerr` and `clog` is kept under the try's id. `Space::outcome` prints it, once, if the try has committed.

**Cost.** That text stays in memory until the program asks.

**Why the rest is open.** A file and the space cannot be changed in one step, so a death between the two either loses the output or shows that of a try which did not commit.
After `Unknown`, any other file may be closed, often by the very exception, and nothing tells the runtime. Printing to it later could write to freed memory.
Keeping a copy of its descriptor, and writing to that, was built and failed twice. The text went past an open `ofstream`'s buffer, into the middle of another line (`truck 286receipt 1`). And `pclose` hung, since the copy kept the pipe open.
What must not be lost belongs in the space, for a later section to print.

**Test.** `plain::library::what_a_section_in_doubt_printed_appears_once_it_is_known_to_have_committed`. The rest: `containers::what_a_committed_section_printed_outlasts_its_process`, expected to fail.
