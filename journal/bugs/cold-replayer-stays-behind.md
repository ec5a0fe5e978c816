---
status: open
kind: crashes
summary: A restarted node whose data fills over 70% of its memory logs only a sixteenth of that memory until it has replayed its disk. Under heavy writes it then falls behind, and if a second node of its groups fails, they wait for the replay. Nothing is lost.
workaround: Give the nodes more memory, or use `--replicas 5`.
tests: [`a_second_death_stops_nothing_late_in_a_cold_nodes_replay`](../../testing/sim/tests/suite/tiers.rs)
---
# cold-replayer-stays-behind: a node with cold pages is of help only early in its replay

**Open.** It is the price of a fix for something worse.

**How it shows.** With 160 MiB of data and a limit of 80 MiB, a node stopped taking entries within seconds of its start. A second kill then blocked the homes for as long as the replay was held. By arithmetic, a node with 48 GiB for data that logs 100 MB a second stays in step for half a minute, of a replay of 2 to 5 minutes.

**Found by.** [A tester's check](../runs/checks-0.4-replay.md) of voting before the replay.

**Cause.** A replica cannot fold until its replay has ended, so all that it has logged must fit its memory as patches. Without the bound, a node logged more than that, and then refused every start.

**Why it is open.** The cure is a checkpoint in mid-replay, as of the entry that the replay has reached. A new base restates the entries after it from memory, and a replaying replica has those only on its disk.
