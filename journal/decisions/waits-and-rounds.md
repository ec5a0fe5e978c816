# One queue for held prepares at each end, and one module for a round's deadlines

**Problem.** A prepare could wait in seven files, each with its own queue and its own way of being dropped. Ending a try had to know three of them. And what shaped a round lay in two crates and three modules of the server. Two files wrote `entry_departures`, and a third inferred which had from `cells == 0`.

**Choice.** The policies stay, since [a single rule lost](rounds.md). Only their owners change.

| before | now |
|---|---|
| the leader's `inbox`, `latecomers` and `second_look` | `inbox`, with `Wait::Echo` and `Wait::SecondLook` |
| the coordinator's `trailing`, `last_votes` and `staging` | `held`, with `Wait::Stamp`, `Wait::Votes` and `Wait::Barriers` |
| `gathering`, `framing`, `long_beat`, `entry_departures`, `pace` and `timetable` | `overlay::rounds`, whose `Beat` is usual, long or the timetable's |

The coordinator's three reasons turned out to exclude each other. A try trails only if it is small and no batch, has barriers only if it is large and no batch, and only a batch has a last voter, and only one. So one entry for each try is enough, and one search drops it.
Last votes are now looked at again only when one of them has changed. Before, every try that ended did that.

**What stays apart.** These are reasoned, and were not measured.

- A commit of which no home has heard waits in `waiting`, by its `Lack`. It has no key yet, and thousands wait for each stamp. In `held`, every stamp and every ended try would pass over them.
- The leader's batch is in the inbox, but is no reason of `Wait`. Every request passes through it, and none stays beyond the round.
- The leader's queue is a map by reason, and not one list. Each prepare asks whether its coordinator has any held, and up to 4,096 can be held for each.
- `shortcuts`, `own_asks` and the root's `period` choose ways and a period. They give no deadline.

**Checks.** The 980 runs of `scripts/same-runs` did not change, nor did 40 seeds each of `--calls`, `--steps`, `--limps` and `--calls --cells`. No seed reaches a long beat, so that rests on its staged test and its unit tests.
The instruction count is in [page-store](page-store.md). Whether the long beat still pays was not measured again.
