# What the six rules cost

Last time the fixes for lost data took 37% of the rate, and nobody knew which had taken what. So this time each change was timed against its parent.
All runs are `rewrite` on BOX, in turn, on a quiet machine of 32 cores, and all verified. Each row had a machine of its own, so compare only within a row.

| change | commit | before, thousands a second | after | ratio of medians |
|---|---|---|---|---|
| [A commit waits for a stamp of its own](../decisions/stamp-at-commit.md) | `307c47d1` | 38.6, 36.5, 39.4, 31.2, 41.3 | 41.1, 33.7, 31.6, 35.7, 37.3 | 0.93 |
| [A node touches only the directory that it locked](../decisions/locked-directory.md) | `1c117880` | 23.8, 28.4, 35.9, 33.4, 38.6 | 23.9, 34.5, 36.2, 34.6, 31.6 | 1.03 |
| The same, on a busier host | | 33.3, 32.7, 31.5 | 31.1, 29.4, 29.3 | 0.90 |
| [A forgetful voter holds up recovery](../decisions/forgetful-voters.md) | `211ebd4a` | 39.7, 36.1, 32.5 | 37.1, 37.0, 37.8 | 1.03 |
| [Halting, leavers and holes](../decisions/halting.md), which are one commit | `c52ea46e` | 36.1, 33.2, 38.7 | 39.9, 36.7, 38.1 | 1.06 |
| Everything since `94057aa9` | `c497e2ff` | 38.1, 39.0, 40.8 | 35.5, 38.8, 32.9 | 0.91 |

Only the last row's median lies outside the range of the runs before. The stamp, the one rule that adds work to each commit, would explain most of it.
Not timed alone: the tests of a leader's reach, and the eight bytes that name a directory in each replica's message.

In turn with the last row, the box yardstick made 114.3, 109.4 and 104.4, and PostgreSQL 23.0, 22.6 and 19.3. So the fast path starts from 0.32 of the yardstick, and 1.57 times PostgreSQL.

One faulty run of five minutes, a few commits later, verified and passed the gates: 36,100 a second, a p99 of 45 ms, and 334 ms for the slowest section.
