---
status: fixed
---
# unexplained-on-real-machines: single sections of just over 2 s in large runs (open)

**How it showed.** Earlier versions had sections of 2.09 to 2.30 s on FLEET, THOUSAND, RACK and BOX, each once, and none at a failover.
In checks of the promises, one call [took 2.07 s](../../bench/results/checks/2027-01-08-promises-2.json) on real processes. On nine machines with cells and no fault, one among 28 callers of contended registers [took 2.11 s](../../bench/results/checks/2027-01-05-nine-machines.json).
Release 0.2 had sections of 3.2 s [on FLEET and on 250 machines of one core](../runs/fleet.md#the-final-code).

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row T19.

**Cause.** Not known. All were at or near full load, so they may be [overload](overload.md). Those on contended data may have been [overtaken in line](overtaken-in-line.md), which is fixed. Neither is shown.

**Why it is open.** The runs kept no record of their slow sections' steps, and they need machines that a single one cannot stand in for. They have not been repeated. `HOLDFAST_LOG_SLOW_MS=2000` would tell where such a section waits.

**Test.** None of its own, since there is no cause to stage. [Its conditions were staged](../runs/restaged.md), and so were those below.

## On crowded machines
None of these was traced.

- On starved cores, a home was once [handed over three times in vain](../runs/checks.md).
- Once, in a check on shared cores, the nodes of a salvage [did not answer for 40 s](../../bench/results/checks/2027-01-06-promises-4.json).
- With several times more work than cores, [some tests on real processes failed](../../bench/results/checks/2027-01-06-repeats.json) now and then, mostly for their time bounds. Those of the commands [have been restaged](../runs/staging-under-load.md).
