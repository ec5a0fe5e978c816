---
status: fixed
---
# Recovery elections forgot their answers, and flooded their links

**Found by** models testing recovery and large clusters (`trusted-slow-disks`, `stalls-stop-founding`, `outage-floods-root`).

**How it showed.** No root was elected after a power loss on trusted disks with flushes of 350 ms, nor among 100 nodes when one of the root's machines had 2 Mbit/s, nor at a founding while nodes stalled in turn.

**Cause.** An answer counted for 500 ms, and a campaign was dropped with its votes when one expired. Meanwhile every probe, search and dial was repeated 10 to 20 times a second, and links that lost packets to that were given further connections.

**Fix.**
- The candidate's [patience](../../crates/core/replication/src/replica/probes.rs) doubles whenever an answer comes late, up to 8 s, and its probes slow down with it. A fixed 5 s was rejected: each death during an election would cost that much.
- It asks at most 32 outsiders in a round, and does not ask again those of many that have answered. A campaign keeps its votes while an outsider is silent.
- In a cluster of over 32 nodes, a search for the root slows down to one in 2 s. The winner calls those that have asked.
- Many dials share the pace of 16. In a cluster of over 16 nodes, a link whose packets queue gets no hedges.

The [model](../../testing/model/src/recovery/mod.rs) has no clocks, and its campaigns keep their votes for ever. So it covers any patience.

**Cost.** After late answers, a node that dies during the election is waited for up to 8 s.

**Tests.** `slow_elections.rs` in the simulator.
