---
status: fixed
---
# A rolling restart took nodes down beside dead ones

**Found by** a model testing the operator's tools (`mended-restart-beside-dead`, `restart-goes-on-after-crash`).

**How it showed.** A node that had refused a damaged file restarted when that was mended, although another had died meanwhile, and the cluster stopped. And a restart went on after its first node had come back and died.

**Cause.** The root's word to restart held for ever. And only the groups that still had a dead node waited for it, so a rebuild lifted the halt.

**Fix.** The word holds for a second. A node that is ready later has the root decide again, and does not rehearse again for that. No turn begins while a node that has had its turn is down.

**Cost.** A restart that has lost a node waits until that is back, removed or given up, or the operator cancels it and orders anew.

**Tests.** `a_node_that_becomes_ready_late_restarts_only_if_it_can_still_be_spared` and `a_restart_halts_while_a_node_that_has_had_its_turn_is_down`, in the simulator.
