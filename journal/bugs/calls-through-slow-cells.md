---
status: open
kind: slow
summary: With cells whose nodes can afford a packet only every 3 to 5 ms, calls and sections that share a few lines can take 2 to 4.5 s. It takes a single fault, or none if several keys or builds share those lines. 27 real nodes in cells, on four crowded cores, took up to 3.1 s.
workaround: Spread the work over more lines, or do without cells.
tests: [`so_do_two_loads_whose_executors_share_their_lines`](../../testing/sim/tests/suite/seeds.rs)
---
# calls-through-slow-cells: calls beside sections miss the 2 s where packets are rationed (open)

**How it shows.** Seeds 4573, 4774, 5898 and 6002 of `--calls --regime one-at-a-time` had sections of 2.03 to 2.26 s at `b30b8ef7`. All four have cells whose nodes can afford a packet only every 3 to 5 ms. No answer was wrong.

At `74369617` only 4774 still fails, but the other three are merely lucky. `--variant` keeps a seed's cluster and load, and draws its faults and timing anew:

| seed | 4573 | 4774 | 5898 | 6002 |
|---|---|---|---|---|
| variants of 24 that miss the bound | 15 | 24 | 3 | 8 |

The slowest took 4.3 s.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as rows T6 and T7.

**Cause.** Only 4774 was traced. A round trip to a home takes up to 50 ms there, and three programs share five registers by calls and by plain sections. One call took 2.05 s:

- 0.25 s until an executor had volunteered and been given it.
- 0.3 s while that fetched the busy line ahead, and was told five times that it was withheld.
- 0.45 s in line for it, once it had asked with a call's age.
- Just then the executor's sessions ended, half a second after a cut of its gateway that lasted 28 ms. It opened new ones, with no lines, and spent another 0.35 s on getting that line.
- The rest went to batches that lost, and to older calls.

So it is a sum of bounded waits, like [plain-beside-callers](plain-beside-callers.md), but of other ones than that bug's test stages.

**Why it is open.** No single wait is at fault, and each is counted in round trips, which the rationing makes long.

**Test.** `seeds::calls_beside_sections_keep_the_bound_through_slow_cells` demands the bound of eight variants of each of the four seeds. It is expected to fail, and is marked as [plain-beside-callers](plain-beside-callers.md), since its load mixes calls and sections.

## On real processes
A [check](../runs/checks-0.4-speed.md#cells) of 27 nodes in a cube missed the bound twice. We ran its command again, on four cores beside compilers, on a machine whose load was over 100 on 32. Every run kept its data, one order and true outcomes.

| | the slowest section of each run, in s |
|---|---|
| `37a14dbd` | 3.05, 2.97, 2.14 |
| the same, with `--callers 0 --threads 8` | 2.00, 2.27 |
| 0.3.0 | 1.65, 3.19 |

So both releases miss it there. In the first run, the slow calls that we read were nearly all about one busy line, and each took 10 to 26 steps in its executor, as in the simulator.
The other runs' slow sections had up to four tries of over half a second each, as in [few-busy-lines](few-busy-lines.md). They were not traced further.

## What was tried
Two more loads have the same cause. Seed 887032068 of `--calls --regime calm` has four executors, of two builds and two keys, on the same lines. Seed 887505026 of `--cells --calls` has two on four registers, at round trips of 40 to 100 ms.
The second is no hang: it commits about one call a second, and its nine threads have more than 30 s of those left after the storm. `seeds::so_do_two_loads_whose_executors_share_their_lines` runs both, and is expected to fail.

The table has the variants that failed: of 32 for each of those seeds, and of 48 for seeds 4573, 4774 and 6002.

| change | 887505026 | 887032068 | the three |
|---|---|---|---|
| none | 8 | 24 | 30 |
| [a call asks for all its lost lines at once](call-regathers-one-by-one.md), which was kept | 4 | 10 | 24 |
| the same, and for the lines that it had at hand | 4 | 13 | 22 |
| the same, and for its caller's hints | 4 | 14 | 22 |
| a call keeps its lines twice as long | 9 | 23 | 24 |
| a section claims its blind writes after 150 ms, and its adds after one loss on them and 450 ms | 9 | 23 | 30 |
| the same, with its adds after 450 ms in any case | 6 | 23 | 32 |

On fewer variants, nothing came of fetching all that one rival had recalled, or of asking for the busy line with the call's age from the start.
