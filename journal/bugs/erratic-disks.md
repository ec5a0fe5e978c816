---
status: open
kind: slow
summary: When all disks stall for half of the time, sections on a busy line take up to 3 s.
workaround: Do not share one disk among the nodes.
tests: [`sections_on_one_line_keep_the_bound_while_all_disks_stall_at_random`](../../testing/sim/tests/suite/open.rs), [`sections_on_one_line_keep_the_bound_through_a_hiccup_of_slow_disks`](../../testing/sim/tests/suite/open.rs)
---
# erratic-disks: disks that all stall make a busy line wait for over 2 s (open)

**How it shows.** When every disk stalls for half of the time, sections that share a line take 2 to 3 s. So they do if all disks stall once for 0.8 s while every flush takes 0.2 s (`hiccup-on-slow-disk`), which took [up to 2.44 s](../decisions/stalling-disks.md#a-hiccup-on-a-slow-disk).
Chaos first showed it with [2.02 s](../runs/bugs-chaos.md#the-two-that-were-seen-only-once). Its `erratic-disks`, four times over on 8 cores, [missed the bound](../decisions/stalling-disks.md#on-real-processes) in three runs of four, with up to 2.5 s, and 2.7 s on a busy machine. The simulator saw up to 2.8 s.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row T11.

**Cause.** They commit in turn, and each may meet another stall.

**Why it is open.** No design can keep the bound here. A write must be flushed before another section sees it, and a section must see the last write of its line before it makes its own. So n sections on one line need n flushes, one after another.
If all disks stall, no other replica can flush instead. Four stalls of 0.6 s, or one of 0.8 s and seven flushes of 0.2 s, then make the last section late, whatever the order. One could only refuse it, or show writes that a crash can undo.
[Several ways to make that rarer were tried](../decisions/stalling-disks.md), and none gave slack.

**Test.** `open::sections_on_one_line_keep_the_bound_while_all_disks_stall_at_random` and `open::sections_on_one_line_keep_the_bound_through_a_hiccup_of_slow_disks`. They are expected to fail.
