---
status: open
kind: slow
summary: A leader that loses a fifth of what it sends costs half a second or more. Sections that already wait for a busy line there can then take over 2 s. One real run had 2.57 s, which may have had another cause.
workaround: Use calls or adds on busy lines.
tests: [`so_do_sections_on_a_busy_line_whose_leader_loses_a_fifth_of_what_it_sends`](../../testing/sim/tests/suite/open.rs)
---
# outgoing-loss: one section of 2.57 s while a leader lost a fifth of what it sent (open)

**How it showed.** Once, [in an earlier version](../runs/checks.md#with-calls-and-the-cache-of-lines): one section of 896,517 in `holdfast chaos --seed 2301 --seconds 300`, at a load average of up to 92.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row T9.

**Cause.** Not known. The machine may have lacked the cores for its load, which P6 assumes, but nothing shows that.

**What was tried.** `holdfast chaos --seed 2301 --seconds 240 --faults outgoing-loss`, which is not the same sequence of faults, on a machine that was busy again. It had 22 faults of 10% or 20% and 419,485 tries, and the slowest section took 1.48 s.
In the simulator, each node of five in turn lost 20% both ways for 6 s, under 16 threads on shared lines. In 40 runs the slowest took 1.01 s. Nothing was changed, so this is no fix.

**What does show.** In the simulator, a leader that loses a fifth of what it sends adds 0.4 to 0.8 s to the slowest section on a busy line, however busy that is. So sections that wait 1.77 s without a fault took 2.15 to 2.49 s, in each of 16 runs.
That is the same sum as [beside a narrow leader](narrow-leader.md). Nothing shows that the real run had such a line, so it may have had another cause. The fault stays in `holdfast chaos`, which demands the bound under it.

**Test.** `open::so_do_sections_on_a_busy_line_whose_leader_loses_a_fifth_of_what_it_sends` checks that the line keeps the bound without the loss, and demands it with the loss. It is expected to fail.
