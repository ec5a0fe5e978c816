---
status: open
kind: slow
summary: While a home has no majority, a section that takes a busy line of a healthy home and then needs the lost one holds that line for about 0.3 s, until its program has sought that home for a second. Dozens of programs that find out at once can hold up the others for over 2 s.
workaround: Use fewer programs, with more threads each.
tests: [`and_the_first_tries_of_many_programs`](../../testing/sim/tests/suite/starved.rs)
---
# retries-at-lost-home-block-line: sections that waited for a lost home held a line of a healthy one

**Fixed for programs that have found the home lost. For those that have yet to, it is open.**

**How it showed.** A home was lost while all was idle. 32 threads counted up a word at a healthy home, read one at the lost home, and called `hf_retry` after each `HF_UNAVAILABLE`.
Another program needed only the first word. After a minute it made 4 to 19 commits in 10 s in place of 750, and its slowest section took 13 to 57 s. Nothing was lost, and nothing was in doubt.

**Found by.** A model that tested the nodes, on real processes.

**Cause.** A try that had run out of time counted as a loss like any other. So each retry claimed the word ahead of all younger sections, and gave it up only after waiting 0.3 s for the lost home. The threads did so in turn, which took up to 10 s.
The fix for [narrow-link-repeats-reads](narrow-link-repeats-reads.md) made that worse: after a minute each such section was starved, and kept its claim for its whole bound.

**Fix.** If a try has ended in `HF_UNAVAILABLE` at a home that is still out of reach, the next takes neither claims nor turns, and is not starved. The section keeps its age and what it has learnt, so after any other loss it claims as before. That left [a gap](outage-retry-claims-again.md), which is fixed too.

**Test.** `starved::sections_that_keep_retrying_at_a_lost_home_leave_a_healthy_line_to_the_others`, in the simulator's suite. It also demands that they all commit once the home is back.

**Cost.** The try that is under way when the home returns has no claims, so on a busy line it probably loses once more. No format changed.

## First tries
A try that did not follow such a failure still took its turn at a busy line, or its claim, and held it for about 0.3 s while it waited for the lost home. In the simulator, 32 new sections beside 8 threads on the line held up another for 2.05 s.

**Fix.** A try stands aside as soon as it reads from, or commits at, a home that its program has sought in vain for a second. A failover is over sooner, and so is unchanged.

**Test.** `starved::so_do_first_tries_that_have_yet_to_find_the_home_lost`, which was expected to fail, and `starved::and_first_tries_that_only_write_there`.

**Cost.** Where a failover does take over a second, a try that asks that home then loses its claims 0.3 s sooner than before.

## What is open
Each program has to find out for itself, and until then its tries hold the line as before. So many programs that all do so at once still add up to over 2 s.
`starved::and_the_first_tries_of_many_programs` shows it, and is expected to fail. A section that was starved before the loss holds the line for its bound, once.
The root would have to tell the programs that a home is lost. That was not built.
