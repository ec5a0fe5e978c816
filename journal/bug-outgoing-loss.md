# outgoing-loss: one section of 2.57 s while a leader lost a fifth of what it sent (not reproduced)

**How it showed.** Once, [in an earlier version](checks.md#with-calls-and-the-cache-of-lines): one section of 896,517 in `holdfast chaos --seed 2301 --seconds 300`, at a load average of up to 92.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row T9.

**Cause.** Not known. The machine may have lacked the cores for its load, which P6 assumes, but nothing shows that.

**What was tried.** `holdfast chaos --seed 2301 --seconds 240 --faults outgoing-loss`, which is not the same sequence of faults, on a machine that was busy again. It had 22 faults of 10% or 20% and 419,485 tries, and the slowest section took 1.48 s.
In the simulator, each node of five in turn lost 20% both ways for 6 s, under 16 threads on shared lines. In 40 runs the slowest took 1.01 s. Nothing was changed, so this is no fix.

**Test.** None fails, since there is no cause to stage. With a lossy leader or heir among six machines, and half of all sections on one line, the slowest in the simulator took 0.66 s.
A line that is busy enough would pass 2 s, as [beside a narrow leader](bug-narrow-leader.md), but nothing shows that the real run had one. The fault stays in `holdfast chaos`, which demands the bound under it.
