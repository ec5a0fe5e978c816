---
status: open
kind: slow
summary: Dozens of loads that begin at once take seconds, however small they are. A step that keeps losing to them can outlast the timeout.
workaround: Use sections for small data.
tests: [`many_small_loads_at_once_keep_the_bound`](../../crates/holdfast/tests/sections/loads.rs)
---
# loads-take-turns: dozens of small loads at once take seconds (open)

**How it shows.** Of 64 loads of one block each, begun together on four busy cores, the last took 3 to 9 s. None failed.

**Found by.** A model checking the promises of release 0.2.0.

**Cause.** By the slow log, they wait for each other at the head of the list of records, and in the heap's search for a gap. Each load passes those several times, with a flush each time, and all sweep the same records.

**Why it is open.** Several lists would change the stored records, which 0.2.0 must sweep too during an upgrade. No fix was tried.

**Test.** `many_small_loads_at_once_keep_the_bound`, which is expected to fail.
