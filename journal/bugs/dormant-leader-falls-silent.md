---
status: fixed
---
# A dormant home was taken over only after 2 s

**Found by** the model that wrote [dormant groups](../../crates/core/server/quiet.md#dormant-groups).

**How it showed.** The leading replica of an idle home fell silent while its node went on. Sections there waited for up to 2 s.

**Cause.** Its node's probes vouched for it for 1.5 s, and only then did the followers' timeout begin.

**Fix.** A follower at which anybody looks for the leader wakes the group, and from then on goes by heartbeats.

**Cost.** A message and a heartbeat for each such search.

**Test.** `quiet::so_does_one_whose_leader_falls_silent_on_a_node_that_goes_on`.
