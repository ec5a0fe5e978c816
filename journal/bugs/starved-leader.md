---
status: open
kind: slow
summary: A leader that waits about 100 ms for a core at each round mostly loses its groups within 1.5 s, but has kept them for 3 s. Sections that already wait for a busy line there can then take 3 s.
workaround: Leave nodes a core, or use calls or adds on busy lines.
tests: [`nor_does_a_leader_of_a_busy_line_that_is_short_of_a_core`](../../testing/sim/tests/suite/limping.rs)
---
# starved-leader: a leader that is short of a core keeps its groups for over a second (open)

**How it shows.** A node waits 55 to 150 ms for a core after each round. It hands over after 1.2 to 1.5 s, and until then each of its turns at a busy line takes several such waits.
Sections that already wait for that line then pass the 2 s. Staged, a line with waits of 1.6 s has one of 2.9 s.

**Found by.** Tracing the six runs of 104,464 that [missed the bound under one fault](../runs/checks.md#fresh-seeds-on-trailing-prepares-and-dormant-groups). All replay at `28632777`.

| seed | slowest | cause |
|---|---|---|
| `--limps` 884041056 | 2.15 s | This: the leader of the root and of a home hands over after 1.37 s. |
| `--limps` 884341514 | 2.33 s | The same, after 1.50 s. |
| `--cells --limps` 884411297 | 2.12 s | The same, after 1.44 s, for a home's leader that is also the program's gateway. |
| `--cells --limps` 884412658 | 3.05 s | The same, after 1.23 s. That machine's program then [goes on claiming](limping-seeds.md) the three registers. |
| `--cells --calls` 884401071 | 2.01 s | [calls-through-slow-cells](calls-through-slow-cells.md), with a packet every 4 ms. |
| `--cells` 884020987 | 2.14 s | **Fixed.** A program's gateway was cut off. It sounded out each node for 250 ms in turn, that gateway included, and left after 1.4 s. |

`--calls --limps` 883504128 and 883504142 pass at that commit, so they were not traced.

**Cause.** The quick verdict needs three round trips in a row of over 100 ms, and such waits straddle that. The slow one needs nine of the last twelve to stand out, and a starved node probes less often than every 100 ms.

**Why it is open.** A lower limit only moves the waits that straddle it, and makes [a busy leader lose its homes](load-causes-failover.md) more often. No other fix was tried.

**Test.** `limping::nor_does_a_leader_of_a_busy_line_that_is_short_of_a_core`, expected to fail. The gateway's fix has `a_useless_gateway_gets_no_turn_among_those_that_might_replace_it`.

**Under other seeds,** `saturated::among_saturated_machines_one_that_fails_or_limps_still_loses_its_homes` failed twice in five. A leader that waited up to 200 ms for a core lost its homes, but a section took 2.12 and 2.23 s, with no busy line. Those runs were not traced.
Under 24 seeds it failed eight times at `4d75c084`, and in four of those the leader still had its homes after 3 s. A model traced one: the peers' trips had waited 77 ms in queues, which passed for bad spells, and so each trip to the starved leader counted a third.
Only trips to a peer that is silent or has long rounds now count as spells. Two of the 24 seeds still miss the bound, with 2.1 and 2.4 s, and in none does the leader keep its homes. Leaving out only the trips between two working nodes left five failures.
That change was not tried on real machines.

In seed 731400925 of `--limps`, at `cb7fbda9`, a leader with waits of up to 141 ms kept its home for all 2.9 s of the fault, and a section took 2.57 s.
