---
status: open
kind: slow
summary: A thousand threads that read and write one line wait for seconds.
workaround: Use calls or adds.
tests: [`a_thousand_threads_share_one_line_within_the_bound`](../../testing/sim/tests/suite/open.rs)
---
# one-busy-line: many threads on one line wait for seconds (open)

**How it shows.** With no fault, a thousand threads that read and write one line take over 2 s each. Between machines they made about 80 a second, so ten thousand wait for minutes.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row T8.

**Cause.** Each section needs the line from its read until its commit is flushed, so they go one at a time.

**Why it is open.** No design can keep the bound here: sections that each depend on the last cannot overlap, and each takes a round trip and a flush. In the test each works for 2 ms between its read and its write, so the thousand need 2 s even if round trips and flushes took no time. One could only refuse them. Calls and adds avoid the line.
A longer line [no longer slows its own front](../decisions/held-requests.md), and the program logs its address. [A turn holds only its section's own round trips](../decisions/one-window.md#how-near-the-bound).

**Test.** `open::a_thousand_threads_share_one_line_within_the_bound`. It is expected to fail.
