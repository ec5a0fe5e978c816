---
status: fixed
---
# cold-rot-beside-dead-node: one flipped bit in a cold page stopped a home that had a dead node

**Found by** a model that tested storage, as the case `cold-rot-beside-dead-node`.

**How it showed.** One node of three was dead, and a bit flipped in the leader's copy of a cold page. The page was mended within milliseconds, and the home then waited for the dead node. With warm pages it went on.

**Cause.** The replica was set aside and began a new incarnation, which the one other voter could not admit alone.

**Fix.** The page is [replaced in the running replica](../decisions/bad-cold-pages.md), which keeps its admission.

**Tests.** `a_cold_page_that_rots_beside_a_dead_node_is_served_in_time`, `pages_that_are_taken_from_a_peer_amid_adds_count_each_add_once` and `read_errors_of_five_seconds_on_every_disk_restart_no_node`.

**Cost.** See that decision.
