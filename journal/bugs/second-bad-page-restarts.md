---
status: open
kind: slow
summary: Two unreadable cold pages in one replica can restart its whole node, which then replays all its homes before it votes. No data is harmed.
workaround: Replace the disk.
tests: [`two_cold_pages_that_rot_under_their_leader_restart_no_node`](../../testing/sim/tests/suite/tiers.rs)
---
# second-bad-page-restarts: a second unreadable cold page restarts the node (open)

**Found by** [a tester](../runs/checks-0.4-spills.md). On real processes, with six damaged places in each checkpoint, a node restarted in every round. One bad block of a disk usually spoils two pages.

**Cause.** A leader that sets its replica aside finds no leader for a moment. So it fetches the one page from a peer, takes its draft for mended, and begins to save it.
That fold meets the next bad page. Only a replica without damage can be set aside while it runs, so the node starts again.

**Cures that were not built.**

| option | why not yet |
|---|---|
| Fetch no page, and wait for a leader's copy | Two replicas with one bad page each would then stop their home for over 2 s. And `force` might take the wait for proof that no peer has the page. |
| Set a replica aside again while it saves | It has dropped what its files vouched for by then. That must be kept, and modelled. |
