---
status: open
kind: slow
summary: In a cluster that runs flat out, machines that stall for 0.4 s can take sections to 3 s. Real runs near full load have also [missed the bound with no known stall](../runs/restaged.md).
workaround: Leave the machines some slack.
tests: [`saturated_machines_that_stall_keep_the_bound`](../../testing/sim/tests/suite/saturated.rs)
---
# stall-at-full-load: short stalls take sections past 2 s in a cluster that runs flat out (open)

**Found by.** [Runs on FLEET](../runs/fleet.md#the-collapse-came-from-the-marks), where eight machines were stopped in turn for 0.4 s each, and a section took 2.1 s.

**How it shows.** The same stalls on nine saturated machines of the simulator raise the slowest section from 1.1 s to 3.2 s.

**Cause.** There were two. A stall and the long round after it made a silence of just over 500 ms, so the machine's homes had an election, and another as they were handed straight back. Sections took up to 4.8 s.
A saturated node now always gets 750 ms, and that run has no election.

The other is probably the programs' windows. A stall at any one home passes for a queue of 400 ms, which closes each window to four tries, and the other sections wait behind those. With twice the failover time, which halves
the windows' reaction, the slowest section took 1.96 s. That changes other waits too, so it is no proof.

**Why it is open.** A window that heeds only a queue that has stood for a while was not tried.

**Test.** `saturated::saturated_machines_that_stall_keep_the_bound` may fail. Under three seeds its slowest section took 1.99, 2.8 and 3.3 s, so a pass is luck.
