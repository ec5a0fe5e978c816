---
status: open
kind: slow
summary: Where several busy nodes share a core, and hosts now and then take most of a machine's time for a second, a leader that is silent for 0.75 s is replaced for no gain, a node may be found to limp, and sections take 2 to 5 s.
workaround: Give each node a core of its own, or raise `--failover-ms`.
tests: [`bad_spells_on_crowded_machines_convict_nobody`](../../testing/sim/tests/suite/stolen.rs)
---
# bad-spells-move-homes: a host's bad second costs elections and the 2 s (open)

**Found by** [a check](../runs/checks-0.4-health.md) of [one verdict](../decisions/one-verdict.md), in the simulator. Release 0.3.0 has more such elections.

**How it shows.** Sixteen machines have four nodes and a program on one core. In each second one of them loses 78% of its time. In 20 s, eight seeds had 8, 0, 8, 2, 0, 2, 4 and 0 elections, and slowest sections of 1.7 to 5.5 s. Nothing is lost.

**Cause.** In such a spell a node's round can take longer than the 750 ms that its followers wait. In the first second of load they wait only 200 to 500 ms. A section that needs the machine waits for several such rounds, with or without an election.

**Nodes are also found to limp.** That was in three seeds of four, and [then in none of eight](../decisions/one-verdict.md#crowded-machines), so we took it for cured. It is only rarer: a later build limped under one seed of six.
Taking out that build's shared probes made the test's own seed pass, and two others of six limp, so that is no fix. Which rule convicts is not traced.

**Why it is open.** A longer wait would add as much to the death of such a machine, which takes sections to 1.3 s already.

**Test.** `stolen::bad_spells_on_crowded_machines_convict_nobody` demands no limp, no election and the 2 s. It may fail, and holds under about one seed in five.
