---
status: fixed
---
# throttled-leader-keeps-homes: a leader that runs for 10 ms of every 100 is not found slow

**Found by** a model checking a record of clients against the promises. 0.2.0 has it too.

**How it shows.** One node is stopped for 90 ms and continued for 10, again and again. After 30 s it still leads, 440 commits a second have become 37, and `status` says `HEALTHY`. Nothing is lost or wrong.
With a period of 80 or 170 ms it hands over in under 2 s. Linux's CPU quotas have a period of 100 ms by default, but only signals were tried.

**Cause,** by reading. A node finds itself late by its own probes, which leave every 100 ms. One that falls due in a stall leaves as the node wakes, and is answered within that slice. Its peers see trips of up to 90 ms, and accuse it only above 100.

**Fix.** With [one verdict](../decisions/one-verdict.md), its peers judge it, their trips count in proportion from 10 ms, and a gap between heartbeats counts as a trip, so no phase hides it.

**Tests.** `stolen::a_leader_that_runs_a_tenth_of_the_time_hands_over` tries ten phases. The case `throttled-leader-keeps-homes` [fails on 0.3.0 and holds now](../runs/checks-0.4-health.md).
