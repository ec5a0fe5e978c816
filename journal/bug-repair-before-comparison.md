# repair-before-comparison: a repair spreads a difference that nobody knows of yet (open in part)

**How it showed.** Two replicas had one entry wrong, and the third had it right. Before any digest had shown that, all lost power, and the right one came back with a bad bit in the entry before.
It was mended with a peer's version of both. All three then agreed, and served bytes that nobody wrote.

**Found by.** A reader of the documents, in what [unaware-replica-takes-wrong-entries](bug-unaware-replica-takes-wrong-entries.md) had left. It was then staged in the simulator.

**Cause.** A peer answers with a run of entries. Unless somebody knew of a dispute, a damaged replica took the whole run, though its own disk had all but the first.

**Fix.** Within its own log it takes one entry, and asks its disk again. While the disk has none, it takes as many more as it has taken in a row. So a hole of one or two entries is filled exactly, and a long one takes few questions.

**Still open.** Behind a longer hole it takes up to as many entries too much as the hole had. And if it takes a peer's page or whole state, or has lost the very entry that differs, it gets that peer's bytes.
- Taking every entry singly was built first, and passed the case above. But it takes a question for each entry of a hole. That is [a crawl](bug-stale-dispute-crawls-within-log.md) which keeps a home down for minutes, and it would follow any lost stretch of log after a loss of power. It was not kept.
- The rest has no fix. The replica that has lost the bytes sees what it would if its peers were right, and in that run it must be mended. It is the run of [differing-leader-answers](bug-differing-leader-answers.md).

**Test.** In the simulator's `disks::suspects`: `a_repair_before_the_replicas_are_compared_keeps_the_right_entry_behind_a_bad_one`, and `a_long_hole_takes_few_questions_if_nobody_knows_of_a_dispute` for the price. `and_behind_a_longer_hole` is expected to fail.

**Cost.** A repair asks a peer once for each bad entry that lies alone, and about ten times for a hole of 500, where one answer often did for all. No format changes.
