---
status: open
kind: slow
summary: Of three machines, one is over 200 ms late and another dies: nothing commits for 2.6 s at 300 ms.
workaround: Use five machines.
tests: [`beside_a_very_late_machine_a_failover_keeps_the_bound`](../../testing/sim/tests/suite/limping.rs)
---
# very-late-machine-failover: beside a machine that is over 200 ms late, a failover takes over 2 s (open)

**How it shows.** Of three machines, one sends everything 300 ms late, and the leader's machine dies. Nothing commits for 2.5 to 3 s. These are two faults at once.

**Found by.** The author of the fix for late-machine-failover, in the simulator.

**Cause.** Every majority now needs the late machine. The silence takes half a second and a trip. The pre-vote, the vote, the first entry, the new leader's stamp and view, the try's stamp and its yes take about six more, one after another.

**Why it is open.** The [split votes and the long timeout](late-machine-failover.md) are gone, and what is left grows by seven times the delay. Some of those trips might overlap, but a vote, a stamp and a yes each need their own. So some delay breaks the bound in any design.

**Test.** `limping::beside_a_very_late_machine_a_failover_keeps_the_bound`. It is expected to fail.
