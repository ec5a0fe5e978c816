---
status: fixed
---
# cold-replayer-stays-behind: a node with cold pages was of help only early in its replay

**How it showed.** With 160 MiB of data and a limit of 80 MiB, a node stopped taking entries within seconds of its start. A second kill then blocked the homes until the replay had ended.

**Found by.** [A tester's check](../runs/checks-0.4-replay.md) of voting before the replay.

**Cause.** A replica could not fold until its replay had ended, so it logged only a sixteenth of its memory. It also refused entries that it had missed, if its home was larger than its memory.

**Fix.** A replay that is short of memory [spills](../decisions/vote-before-replay.md#spills) a home's pages into a file that no base names. The bound is gone, and a replaying replica takes any entry.

**Tests.** In the simulator's `tiers.rs`: `a_second_death_stops_nothing_late_in_a_cold_nodes_replay` and the four after it.

**Cost.** Each home that spills has two files until its next checkpoint.
