---
status: open
kind: slow
summary: Where several busy nodes share a core, and hosts now and then take most of a machine's time for a second, homes change leaders for no gain, and sections take 2 to 4 s.
workaround: Give each node a core of its own, or raise `--failover-ms`.
tests: [`bad_spells_on_crowded_machines_convict_nobody`](../../testing/sim/tests/suite/stolen.rs)
---
# bad-spells-move-homes: a host's bad second costs elections and the 2 s (open)

**Found by** [a check](../runs/checks-0.4-health.md) of [one verdict](../decisions/one-verdict.md), in the simulator. Release 0.3.0 has more such elections.

**How it shows.** Sixteen machines have four nodes and a program on one core. In each second one of them loses 78% of its time. In 20 s, four seeds had 4, 2, 7 and 8 elections, and slowest sections of 4.1, 2.2, 2.2 and 2.4 s.
In three of them a node was found to limp. Nothing is lost.

**Cause.** In the one run that was traced, followers stood after 0.36 s of silence, and a node whose rounds took 150 to 230 ms was accused by three peers. Both were in the first two seconds of theft, when nobody had seen a spell yet.
The slow sections were not traced. One run had one of 2.2 s with no election.

**Tried, and left out.** With 750 ms in place of 500 for a machine whose host steals, the same seeds had 4, 0, 7 and 4 elections, and sections as slow. Such a machine's death then took sections to 1.3 s in place of 1.0.

**Test.** `stolen::bad_spells_on_crowded_machines_convict_nobody` demands no limp, no election and the 2 s. It is expected to fail.
