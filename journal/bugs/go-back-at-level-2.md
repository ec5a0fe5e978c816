---
status: fixed
---
# go-back-at-level-2: level 2 has no timelines

**How it shows.** Four words are 1 in the copy and 2 afterwards. A snapshot reads the first, the node goes back, and the snapshot then reads `[2, 1, 1, 1]`.

**Why it stayed in 0.4.** Only a name for each past, in each answer of a home, [tells the two apart](go-back-attached.md). Level 2's messages are released, and have no room for one.

**What 0.4 fixed.** A cluster has no timeline until its first full restart at level 3. So it could be upgraded, go back to level 2, and give the same wrong answer. The program also went on believing in level 3.
A program that has seen level 3 written now refuses a node that has not noted it, and says so. The case is `go-back-below-level`.
A single node with an old disk looks the same until a peer has greeted it, so the refusal cannot be for good.

**Not chosen.** A timeline from `upgrade --finish` on would end the snapshots of running programs, and cost every cluster five bytes for each message.

**The fix.** Release 0.5 [no longer speaks level 2](../decisions/fourth-level.md). A directory of level 2 goes to level 3 when it is opened, and its root first draws a timeline.
A model had shown the same wrong answer with a folder of `holdfast up`, in its check of the operator's tools. That is the case `up-goes-back-at-level-2`.

**Tests.** That case and `go-back-at-level-2`. Both read two pasts with 0.4.0.

**Cost.** A cluster at level 2 can no longer be upgraded under load in one step. It goes through 0.4, or takes one stop.
