---
status: limit
kind: unseen-code
summary: What a plain section printed is lost if its process dies between the commit and the printing. A file and the space cannot be changed in one step, and printing first would show tries that never commit.
workaround: Keep what matters in the space, and print it later.
tests: [`what_a_committed_section_printed_outlasts_its_process`](../../crates/ffi/tests/suite/containers.rs)
---
# output-lost-at-commit: a committed section's output can be lost

**Fixed for `Unknown`. A limit for a process that dies.**

**Found by.** A model reading the reference of 0.2.0.

**How it showed.** What a plain section had printed never appeared if the section ended with `Unknown`, or if the process died just after the commit.

**Cause.** Output cannot be undone, so it waits for the commit. `Unknown` undid the try, and dropped it.

**Fix.** A section that has printed asks for its outcome until it hears it, as a call does, and then prints or tries again. Its files are still open, since it has not returned.
This replaced a list of texts in doubt, which `Space::outcome` printed, and which could serve only the standard streams.

**Cost.** Such a section can outlast its timeout.

**Why the rest is a limit.** A file and the space cannot be changed in one step, so a death between the two either loses the output or shows that of a try which did not commit.
For a file that `Unknown` might close, keeping a copy of its descriptor, and writing to that, was built and failed twice. The text went past an open `ofstream`'s buffer, into the middle of another line (`truck 286receipt 1`). And `pclose` hung, since the copy kept the pipe open.
What must not be lost belongs in the space, for a later section to print.
A model that wrote none of this checked the reason. Saving the text with the commit would not help: no other process has the file, and one that did could not tell whether the dead one had printed it. The section has not returned, so nothing was confirmed to the program.

**Test.** `plain::library::what_a_section_in_doubt_printed_appears_once_it_is_known_to_have_committed`. The rest: `containers::what_a_committed_section_printed_outlasts_its_process`, expected to fail.
