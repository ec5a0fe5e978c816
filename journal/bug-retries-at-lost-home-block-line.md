# retries-at-lost-home-block-line: sections that waited for a lost home held a line of a healthy one

**Fixed for retries after `HF_UNAVAILABLE`. For tries that have yet to find the home lost it is open.**

**How it showed.** A home was lost while all was idle. 32 threads counted up a word at a healthy home, read one at the lost home, and called `hf_retry` after each `HF_UNAVAILABLE`.
Another program needed only the first word. After a minute it made 4 to 19 commits in 10 s in place of 750, and its slowest section took 13 to 57 s. Nothing was lost, and nothing was in doubt.

**Found by.** A tester of the nodes, on real processes.

**Cause.** A try that had run out of time counted as a loss like any other. So each retry claimed the word ahead of all younger sections, and gave it up only after waiting 0.3 s for the lost home. The threads did so in turn, which took up to 10 s.
The fix for [narrow-link-repeats-reads](bug-narrow-link-repeats-reads.md) made that worse: after a minute each such section was starved, and kept its claim for its whole bound.

**Fix.** If a try has ended in `HF_UNAVAILABLE` at a home that is still out of reach, the next takes neither claims nor turns, and is not starved. The section keeps its age and what it has learnt, so after any other loss it claims as before.

**Test.** `starved::sections_that_keep_retrying_at_a_lost_home_leave_a_healthy_line_to_the_others`, in the simulator's suite. It also demands that they all commit once the home is back.

**Cost.** The try that is under way when the home returns has no claims, so on a busy line it probably loses once more. No format changed.

**What is open.** A try that does not follow such a failure still takes its turn at a busy line, or its claim, and holds it for about 0.3 s while it waits for the lost home. A section that was starved before the loss holds it for its bound, once.
In the simulator, 32 new sections beside 8 threads on the line held up another for 2.05 s. `starved::so_do_first_tries_that_have_yet_to_find_the_home_lost` shows it, and is expected to fail.
A try could stand aside as soon as it asks a home that is known to be out of reach. That was not tried: over a late or narrow link healthy homes seem so too, and it would change every failover.
