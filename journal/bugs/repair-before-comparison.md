---
status: fixed
---
# repair-before-comparison: a repair spreads a difference that nobody knows of yet

**Closed** by the rules in [halting](../decisions/halting.md). Its test is now in the simulator's `disks::holes`. The rest of this entry is from before.

**How it showed.** Two replicas had one entry wrong, and the third had it right. Before any digest had shown that, all lost power, and the right one came back with a bad bit in the entry before.
It was mended with a peer's version of both. All three then agreed, and served bytes that nobody wrote.

**Found by.** A reader of the documents, in what [unaware-replica-takes-wrong-entries](unaware-replica-takes-wrong-entries.md) had left. It was then staged in the simulator.

**Cause.** A peer answers with a run of entries. Unless somebody knew of a dispute, a damaged replica took the whole run, though its own disk had all but the first.

**Fix.** It takes the first two entries that it lacks singly, and asks its disk again after each. So one or two bad entries are replaced exactly.
A tester found that the second was not, in 49 runs of 134: both peers are asked for it, and the later answer was taken whole. An answer that comes after its entry is now cut too.

**Still open.** From the third on it takes whole runs, as before. And if it takes a peer's page or whole state, or has lost the very entry that differs, it gets that peer's bytes.
- Taking every entry singly was built first, and passed the case above. But it takes a question for each entry of a hole. That is [a crawl](stale-dispute-crawls-within-log.md) which keeps a home down for minutes, and it would follow any lost stretch of log after a loss of power. It was not kept.
- A length that doubled within each hole was built next (`2a576b0a`). A tester then had 100 bad sectors on one node keep 12 homes down for 22 to 27 s after a loss of power, in place of 0.8 s. It was not kept either.
- The rest has no fix. The replica that has lost the bytes sees what it would if its peers were right, and in that run it must be mended. It is the run of [differing-leader-answers](differing-leader-answers.md).

**Test.** In the simulator's `disks::suspects`: `a_repair_before_the_replicas_are_compared_keeps_the_right_entry_behind_a_bad_one` and `and_behind_two`, and `a_long_hole_takes_few_questions_if_nobody_knows_of_a_dispute` and `so_do_many_short_ones` for the price. `and_behind_a_longer_hole` is expected to fail.

**Cost.** Up to two more questions to a peer for each home that is mended. No format changes.
