---
status: fixed
---
# endless-offers: a replica was offered again and again to nodes that its group could not reach

**How it showed.** By reading, as harmless: the root hears a node that a home's leader does not, and offers it the replica each `--repair-ms`. Staged with two such nodes it was not harmless. They took turns for ever, and the home stayed short of a replica though a third node could have had it.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row H20.

**Cause.** The planner passed over only the node that was stalling just then.

**Fix.** The root's leader remembers which nodes have stalled as each group's learners. A replacement goes to one that has not, or else to the one that did so longest ago.
If no other node is left, the offers go on. That is how the group finds out that the link has healed.

**Test.** `repairs::a_replica_is_not_offered_to_unreachable_nodes_by_turns_while_another_could_take_it`.

**Cost.** A short list for each group, which a new leader of the root begins afresh.
