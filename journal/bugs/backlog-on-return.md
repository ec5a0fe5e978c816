---
status: fixed
---
# backlog-on-return: a returning machine's backlog held everybody up for 3.85 s

**How it showed.** On 64 slow machines, one came back after a cut of 10 s, and [reads at all homes waited](../decisions/timetable.md#the-code-itself-on-fleet).

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row T2.

**Cause.** Each leader put its whole backlog on the link at once, ahead of heartbeats and envelopes.

**Fix.** A follower that is far behind has four appends in flight at most. That had only been simulated. It has now run on real processes, nine nodes in three cells under load, with a node dead for 25 and 30 s.
The slowest sections took 0.51 s, and 0.60 s with the other nodes' links held to twice the busiest one's traffic. [The runs](../../bench/results/checks/2027-01-05-backlog.json) show that the bound holds there. They do not show that it failed there before, and the 64 machines have not been run again.

**Test.** `limping::a_machine_that_comes_back_does_not_fill_the_links_with_its_backlog`.

**Cost.** A backlog travels at 1 MiB a round trip for each group.
