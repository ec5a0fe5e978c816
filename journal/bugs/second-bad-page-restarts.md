---
status: fixed
---
# second-bad-page-restarts: a second unreadable cold page restarted the node

**Found by** [a model that tested spills](../runs/checks-0.4-spills.md). On real processes, with six damaged places in each checkpoint, a node restarted in every round. One bad block of a disk usually spoils two pages.

**Cause.** A leader that set its replica aside found no leader for a moment. So it fetched the one page from a peer, took its draft for mended, and began to save it.
That fold met the next bad page. Only a replica without damage could be set aside while it ran, so the node started again.

**Fix.** Bad pages are [replaced in the running replica](../decisions/bad-cold-pages.md). One that is set aside after all fetches no page, and waits for a leader's copy.

**Tests.** `two_cold_pages_that_rot_under_their_leader_restart_no_node` and `a_running_replica_that_loses_half_of_its_checkpoint_is_repaired_within_its_memory`.

**Cost.** See that decision.
