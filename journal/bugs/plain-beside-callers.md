---
status: open
kind: slow
summary: Sections and calls that share busy lines can take 2 to 5 s, as each waits for the other several times. It takes a failover, slow commits or round trips, or crowded cores.
workaround: Keep sections short, or use calls for all work on such lines.
tests: [`calls_beside_sections_keep_the_bound_through_slow_cells`](../../testing/sim/tests/suite/seeds.rs)
---
# plain-beside-callers: sections and calls that share busy lines can take over 2 s (open)

This stands for three reports: plain-beside-callers, call-loses-21-times and calls-seed-4573.

**How it showed.** `holdfast chaos --callers 64` with the faults of executors had sections and calls of 2.5 to 3.4 s on a crowded machine, mostly just after a paused process woke. On nine machines, one call took 2.11 s with no fault.
In the simulator, about one run in 1,000 of `--calls --regime one-at-a-time` missed the bound, and with `--cells` about one in 200. No answer was wrong.
In [five recorded runs](../../bench/results/checks/2027-01-10-outside.md#the-slow-reports) of 0.4.0 with six cores each, 17 sections and calls took 2.0 to 3.5 s: nine after a failover, and eight while commits took 30 to 100 ms. On crowded cores one took 5.2 s.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as rows T4, T5 and T6.

**Cause.** Two causes are fixed: [a call lost its place in line](call-loses-its-place.md), and the first below. What is left in the simulator is a sum of waits, each of which is bounded.
- A section claimed the lines that it only adds to after two losses on them and 0.6 s, since one such claim sets off many. An executor holds its lines, so beside calls each try until then is lost.
  If a try took 0.55 s, the fourth committed after 2.25 s. Now it claims them if its next try would end after those 0.6 s, so the third commits. In seed 91300626 tries took about 0.3 s, and sections lost on reads and on adds in turn, with a failover in between.
- In seed 91001295 the oldest call kept its lines, and waited for 0.3 s at a time while its executor's process had sections of its own in line. We think that those were to refill its heap, and have not confirmed it.

Seeds 93900092, 93900237 and 93900590 (with `--cells`) and the runs on real machines have not been traced, so they may have further causes.

**What was tried.** [Earlier attempts](../decisions/sharing-lines.md#open) at claiming sooner did not cure the seed of that time. A section that claimed its adds after a single loss would make a line of counters take turns.

**Tests.** `calls::places::a_slow_section_that_adds_to_a_line_of_calls_keeps_the_bound` shows the cure of the first wait. The rest is not staged by itself. The seeds of [calls-through-slow-cells](calls-through-slow-cells.md) show such sums, and are expected to fail.
