---
status: open
kind: slow
summary: In a cluster that runs flat out, machines that stall for 0.4 s can take sections to 4 s. Real runs near full load have also [missed the bound with no known stall](../runs/restaged.md).
workaround: Leave the machines some slack.
tests: [`saturated_machines_that_stall_keep_the_bound`](../../testing/sim/tests/suite/saturated.rs)
---
# stall-at-full-load: short stalls take sections past 2 s in a cluster that runs flat out (open)

**Found by.** [Runs on FLEET](../runs/fleet.md#the-collapse-came-from-the-marks), where eight machines were stopped in turn for 0.4 s each, and a section took 2.1 s.

**How it shows.** The same stalls on nine saturated machines of the simulator raise the slowest section from 1.1 s to 4.0 s. With half the threads, which just keep the machines busy, they raise it from 0.6 s to 1.7 s.

**Cause.** Not traced. A saturated machine has no slack with which to work off what gathered while it stood still. On FLEET, a stall also seemed to close the programs' windows, which open slowly.

**Why it is open.** No fix was tried.

**Test.** `saturated::saturated_machines_that_stall_keep_the_bound` is expected to fail.
