# output-lost-at-commit: a committed section's output can be lost (a limit)

**Found by.** A model reading the reference of 0.2.0.

**How it shows.** What a plain section has printed never appears if the process dies just after the commit, or if the section ends with `Unknown`.

**Cause.** Output cannot be undone, so it waits for the commit.

**Why it is open.** A file and the space cannot be changed in one step. Printing first would show the output of tries that did not commit. What must not be lost belongs in the space, for a later section to print.

**Test.** `containers::what_a_committed_section_printed_outlasts_its_process`, expected to fail.
