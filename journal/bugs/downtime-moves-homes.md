---
status: fixed
---
# A few short absences moved all of a node's homes

**Found by** a model that checked the promises of 0.2.0, with the audit's `tangle`.

**How it showed.** A cut of 8 s, a death of 6 s and an ordered restart moved a node's homes away, and back 46 s later. After two kills, `add` waited for over two minutes.

**Cause.** [Each absence](slow-crash-loop.md) counted as half of `--repair-ms`, so that a crash loop would add up.

**Fix.** An ordered restart is not charged. Three absences in a row count as 5 s each at least, and only further ones as half of `--repair-ms`. Each replica of the root keeps that count from one of its terms to the next, since the node that crashes may be the leader.

**Cost.** A node that crashes in a loop loses its replicas a few crashes later.

**Tests.** `a_cut_a_death_and_an_ordered_restart_move_nothing` and `a_node_that_crashes_twice_a_minute_still_loses_its_replicas`, in the simulator.
