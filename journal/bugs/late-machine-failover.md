---
status: fixed
---
# late-machine-failover: beside a late machine, a failover took up to 3.7 s

**How it showed.** Of three machines, one sent everything 120 ms late, and the leader's machine died. Nothing committed for 2.3 to 3.7 s.

**Found by.** The review of `b30b8ef7`, in the simulator.

**Cause.** Two things. With one peer late and the other silent, each survivor took all to be slow, and added four round trips to its timeout. Then both stood within one trip, granted each other's pre-vote, and split the vote.

**Fix.** The timeout grows by one round trip, since steady delay makes no silence longer. A replica that grants a pre-vote gives way: it puts off its own standing, or withdraws if it is asking too and comes later in the root's order.
It does so once for each lost leader, so a rival that cannot hear holds it up only once. And an election is given a round trip more to finish.

The shorter timeout alone passed the test, but only moved the collision: at 40 ms, 8 runs of 60 then missed the bound. Giving way alone left 2.0 s. With both, the slowest of 60 runs was:

| late by | 40 ms | 80 ms | 120 ms | 200 ms | 300 ms |
|---|---|---|---|---|---|
| before | 0.85 s | 2.45 s | 3.75 s | 8.9 s | |
| now | 0.90 s | 1.10 s | 1.35 s | 1.95 s | 3.05 s, which is [still open](very-late-machine-failover.md) |

**Test.** `limping::of_three_machines_one_is_late_and_the_leaders_machine_dies`, and `limping::beside_a_late_machine_no_vote_is_split`.

**Cost.** Where all round trips are long, a silent leader is given up to half a second less. If the first candidate dies between its pre-vote and its election, the next stands up to 0.2 s and two round trips later.
