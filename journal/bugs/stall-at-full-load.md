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
A node that its own work has saturated now gets 750 ms, and that run has no election.

The other is not known. We had suspected the programs' windows, since a stall at any one home passes for a queue of 400 ms. **That guess was wrong.** With a window that heeds only a queue that has stood for a while,
and with one that never falls below 100 tries, three seeds ran exactly as they do without. So no section of this test waits for its window. With twice the failover time the slowest section took 1.96 s, which points to some other timer.

**Why it is open.** Its slow sections have not been traced.
On [250 machines of one core](../runs/thousand.md#the-second-draw), whose hosts stall them, sections take up to 9.7 s with the cores 30% idle.
[The last runs](../runs/final-clusters.md) had 7.1 s there. With no fault they had 7.0 s on FLEET flat out, 4.9 s once at half load, and 2.6 s on FUNNEL flat out.

**Test.** `saturated::saturated_machines_that_stall_keep_the_bound` may fail. Under four seeds its slowest section took 2.2, 2.7, 3.8 and 3.8 s.
