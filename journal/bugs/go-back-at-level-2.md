---
status: limit
kind: level-2
summary: A snapshot or a try that stays open while every node is put back to a snapshot of level 2 can read parts of both pasts. A program that had seen level 3 is safe unless the upgrade is finished again while it stays attached.
workaround: Stop every program first, as [the steps](../../docs/operations/failures.md#going-back-to-snapshots) say.
tests: [`go-back-at-level-2`](../../testing/cases/cases/go-back-at-level-2.py)
---
# go-back-at-level-2: level 2 has no timelines (a limit)

**How it shows.** Four words are 1 in the copy and 2 afterwards. A snapshot reads the first, the node goes back, and the snapshot then reads `[2, 1, 1, 1]`.

**Why it stays.** Only a name for each past, in each answer of a home, [tells the two apart](go-back-attached.md). Level 2's messages are released, and have no room for one.

**What was fixed.** A cluster has no timeline until its first full restart at level 3. So it could be upgraded, go back to level 2, and give the same wrong answer. The program also went on believing in level 3.
A program that has seen level 3 written now refuses a node that has not noted it, and says so. The case is `go-back-below-level`.
A single node with an old disk looks the same until a peer has greeted it, so the refusal cannot be for good.

**Not chosen.** A timeline from `upgrade --finish` on would end the snapshots of running programs, and cost every cluster five bytes for each message.
