---
status: fixed
---
# cut-delays-election: after a long cut, a replica waited as long again before it stood

**How it showed.** A node's links to three others were cut for 21 s, and mended while its other peers were paused. A salvage's root was then forced on at that node, and had no leader for over 20 s. Nothing was lost.

**Found by.** Seed 171 of the simulator's `--forces`, once the fix for [homes-never-age](homes-never-age.md) had shifted its run.

**Cause.** A replica gives an election the usual round trip to finish, and that had no bound. Probes that a cut has held up are answered when it ends, so the median round trip can be as long as the cut.

**Fix.** The round trip counts for no more than an outage, 1 s by default, as it does in a peer's timeout.

**Test.** `seeds::forces_among_moving_slots_lose_only_what_they_may` fails at that seed without the fix. No test stages the case, so a later shift of the run may lose it.

**Cost.** Nodes whose round trips take longer than an outage may cut each other's elections short.
