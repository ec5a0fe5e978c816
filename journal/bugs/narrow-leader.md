---
status: open
kind: slow
summary: A leader whose link is cut to a fraction loses its homes in about a second. Sections that already wait for a busy line there can then take over 2 s. On crowded cores sections have taken 7 s, when a second leader's link was cut soon after the first.
workaround: Use calls or adds on busy lines.
tests: [`nor_does_one_that_has_a_busy_line`](../../testing/sim/tests/suite/limping.rs)
---
# narrow-leader: an heir whose link was narrowed kept its homes, and everybody waited (fixed in part)

**How it showed.** `holdfast chaos` had sections of up to 2.44 s under `narrow-leader`, with a seed that narrows a node which has just inherited a home. Staged in the simulator, that took 4.9 s, against 0.4 s for a leader that is no heir.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row T10.

**Cause.** An heir is excused for being late, so that an overload does not topple one machine after another. The excuse was renewed for as long as it was late, and had no limit.

**Fix.** Its followers heed the excuse only until three trips in a row have taken over 200 ms. Whoever inherits from such a node says so in its probes, and is excused without limit. So an overload moves homes twice at most.
The staged case now takes 1.2 s. The test of machines at their limit has 6 elections where it had 4, and the same rate.

The real run also [waited for busy lines](../decisions/narrow-programs.md#a-narrow-leader), before and after the homes moved. This does not change that part, **which is still open.**
Run again at a load average of 105 on 32 cores, that seed had three calls of 2.02 to 2.04 s among 73,000 sections. They began 1.4 s before a leader was narrowed, while the last one still was, and were not traced further.

**Test.** `limping::an_heir_whose_link_is_narrowed_keeps_nobody_waiting_for_long`, and `overload::an_heir_that_turns_very_late_loses_its_homes_and_the_next_one_keeps_them`.
The open part: `limping::nor_does_one_that_has_a_busy_line`, which is expected to fail. Its line takes 1.6 s as it is, and 2.5 s once the link is narrowed. Without such a line no staging that we tried took over 1 s.

**Cost.** One byte in each probe. In an overload, an heir's homes may move once more. That has not been run on many real machines.

## On crowded cores
A less optimized build once took 2.6 to 3.3 s where 0.3.0 took 1.2 to 1.4 s. Release builds do not show that difference. They ran `holdfast chaos` at the same time, with four `narrow-leader` faults each, on four cores beside compilers and up to four busy loops.

| seed | the slowest section with 0.3.0 | with `2e3cbe75` |
|---|---|---|
| 2 | 2.06 s | 1.63 s |
| 3 | 11.49 s | 2.24 s |
| 5 | 4.94 s | 6.78 s |
| 6 | 1.75 s | 1.88 s |

**Both miss the bound.** Chaos chooses each rate from the traffic, so those were not always equal, and with seed 3 neither were the victims.
With seed 5, the first sections to miss it in both releases met a node that was narrowed to 1 Mbit/s a few seconds after another had been widened. The two shared homes, and one hand-back to the first took a second or failed. We did not trace the waits, nor the 11 s.
