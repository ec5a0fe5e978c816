---
status: open
kind: wrong
summary: A copy of the folder of a live `run` or `up` passes for the original, and may show parts of sections, if it is from the last second before a kill, or from while the disk was full, and is then written over the original in place.
workaround: Copy such a folder only once it has stopped.
tests: [`a_copy_from_the_last_second_of_a_killed_run_is_refused_when_it_is_written_over_the_original`](../../crates/cli/tests/commands/run/folders.rs)
---
# last-second-copy-passes: a live copy that is written over its killed original (open)

**Found by** a model that went through what the documents and the journal of 0.4.0 leave open.

**Cause.** The [seal](live-copy-put-back.md) is made anew each second. A copy of the last one, written in place, leaves its inode, birth and bytes as they were.

**Why it is open.** Only the files' times of change then differ from a plain kill. Going by those was weighed and dropped: `chmod`, `cp -al` and a `touch` against a purge would make a sound folder look copied. A shorter interval narrows the window, and does not close it. No further fix has been tried.
