---
status: open
kind: slow
summary: 200 programs whose sections each need a few of the same 20 lines wait for over 2 s, where a commit takes about 30 ms or more, and now and then at 22 ms.
workaround: Use calls, fewer threads, or quicker disks.
tests: [`and_so_they_do_on_slow_machines`](../../testing/sim/tests/suite/crowd.rs)
---
# few-busy-lines: hundreds of programs on twenty lines wait for seconds on slow machines (open)

**How it shows.** 200 programs each need a few of the same 20 lines in most sections. In the simulator the slowest section takes about 1.1 s where a commit takes 13 ms, and that grows in proportion. Real processes on a crowded machine had 0.5% of their sections over 2 s, and up to 2.56 s.

**Found by.** The review of `b30b8ef7`, with 200 programs on real processes. It is what the fix for overtaken-in-line left.

**Cause.** Since [nobody is overtaken for long](overtaken-in-line.md), the wait is the work that is ahead. A section that writes holds its lines from its first read until its commit is flushed, which is about 20 ms there.
It writes 1.3 busy lines on average and reads more, so only a few can run side by side. Together they finish 340 a second. Readers hardly wait, so nearly all 200 programs are in a writing section, and its mean time is 200 / 340 = 0.6 s, however they are ordered. The slowest takes under twice that.

**Why it is open.** The mean passes 2 s at about 45 ms for a commit, and the slowest at about 25 ms. Each busy line is written 22 times a second, so it is in useful hands for about half of the time. A scheduler that knew every section's lines in advance might gain up to a factor of two. The library learns them only by running the section. Beyond that it is [one-busy-line](one-busy-line.md).

[The crowd](../decisions/crowd.md) has later figures, and the scheduler, which has moved the limit by about half. The test's commits of 60 ms are still beyond it.
They are beyond each ideal scheduler there too, which knows all lines in advance and costs nothing: the best has a slowest section of 49 holds, or 2.9 s even if a hold were only the commit. That is the best order that we found, and no proof.

**Test.** `crowd::and_so_they_do_on_slow_machines`. It is expected to fail.
`and_so_they_do_on_somewhat_slower_machines`, with commits of 22 ms, is at the edge: it missed the bound under one of five other seeds.
