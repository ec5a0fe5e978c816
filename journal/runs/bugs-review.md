# Bugs that a review of the server side found

Each has a test that fails without its fix, unless it says otherwise.

## A restarted replica forgot a vote that still counted
**How found.** The simulator, as two leaders in one term, once changes to the hand-over had reshuffled its seeds.

**What.** Voters 1, 2 and 3 were becoming 1 to 4. Node 2 had not heard that the change was committed, stood, got node 1's vote,
and was paused before it read it. Node 1 restarted with an old disk. It asked 3 and 4, which overlap every quorum of four, and went on to
help commit entries in the old term. Then node 2 woke and won, by the old three, with a log that lacked them.

**The fix.** Our argument had assumed one set of members at a time, but a candidate can be one change behind. A leader now follows each change
with an empty entry, which carries the news of its commit, so whoever can still win has heard. Until that entry is committed,
a restarted replica needs an answer from every voter. The test is of that rule alone; the whole story is not staged.

**Left open then, and [since closed](bugs-members.md).** In a group of *two*, which has three members while a replica moves, the removed member is not asked, and it and the
restarted one were a quorum. It takes an old disk at that very moment. Groups of three or more do not have the gap.

## A waking node stalled its leaders
**What.** A node that was paused for 10 s answers some 200 heartbeats of each group at once. A leader that was elected meanwhile does not know where
that follower's log ends, and Raft meets *each* answer with a full append. In the simulator that was 321,249 entries sent for 1,675 missed, in one
round. It fits the rounds of 1.3 s and 1.7 s in [the fault runs](bugs-chaos.md), which we could not bring back on real processes.

**The fix.** Raft sees one such answer every 20 ms.

## Nonsense from a compute node
A program with the cluster's key may write anything, but these hurt the others.

| it sent | what happened | now |
|---|---|---|
| a time that was never issued, in a read, prepare or decision | the home's clock followed it, and **other programs' reads missed commits that had returned** | refused if over 2^36 stamps ahead; otherwise the root leaps to the home's clock at its next report |
| such a time in an ask for a stamp | the stamps wrapped round at the root's next failover | ignored, also by a cell's relay (that has no test) |
| a commit at a time before the proposal | not seen alone: it shares a test with the first | ignored, and the try is settled |
| a participant that does not exist | by the code, the try could never be settled | refused |
| a piece of a moving slot | it was logged, and then crashed whichever replica applied it | only nodes may send those, or testify |
| a question about an id whose epoch has not begun | each left a record that never aged, and the real try of that id was refused later | the witness gets a stamp, and refuses the id if a view that new still lacks the epoch |
| another's epoch to leave | the other was fenced | ignored |

Compute nodes are still trusted. One that invents a plausible time can cause a stale read until that report, about 0.1 s, and one that
lies about a decision breaks atomicity. We weighed two ways to close the first, on paper. A home could wait for the root's word before it follows
a time, which adds a round trip to nearly every read. Or the root could sign its stamps, with a key that the programs lack, and they all hold the one
cluster file. Neither is worth it while the same program may overwrite every byte.

## A forced root that had missed a move
The slot stayed blocked for ever. Homes now report the moves that the map lacks, and the root gives the slot to the home that had it last (`root/strays.rs`).

## Two that the seeds found in the new hand-over rules
Both were fixed against their seeds, and have no staged test.

- A leader that was cut off from the root kept its home for 3 s, since its one follower had had a slow flush 4 s earlier. That now only makes it second choice.
- With very little memory, a home needed one copy after another, and the node's root replica never got its turn. The root's copy, being small, takes no turn.

## Read, and found sound
Unlocking at an abort, the second look, applying committed entries before the local flush (against checkpoints, copies and restarts), and each step
of a move under a failover of either home or the root.

## A later review: batching, backups in passes, repeated letters, shared disks
Reading found nothing that loses data or gives a wrong answer. It found one way to stop a cluster, and two gaps in the tests.

**A hung mount beside a node's directory stopped the node.** To find its neighbours, the keeper looked into every name in the folder, and so into a
mount whose server was down. It then made no segments. Machines share their file servers, so all would stop at once: beside an unanswered FUSE mount, three
nodes made no flush in 60 s. The keeper now asks the kernel's cache which file system a name is on, and looks only into its own.

**Chaos had stopped noticing a try that was decided both ways.** That used to end the node. Since `holdfast force` can cause it, the node now logs it and rebuilds
the replica, and only the simulator was taught to look. With one planted in every home, a run's record was clean. Chaos now reads the logs, and fails.

**Two of the backup's guards had no test.** We broke the system in one place at a time, and ran the simulator.

| broken | caught by |
|---|---|
| a pass is never mixed; the next starts from the wrong stamp; changed lines are left out | seed 6 |
| no slot is vague | 2 seeds of 2,000, first 108 |
| a slot that moved in sends only changed lines | 2 of 2,000, first 354 |
| locked pages are not listed | 3 of 914, first 374 |
| a scan does not wait for prepared writes; prepared zeroings are not listed | none of 2,000; now staged in `backups.rs` |
| a checkpoint drops the chunks that helpers made; a follower's writes fall behind other commands | seeds 52 and 19 |
| signposts are ignored | two staged tests, and seed 41 of `--upheavals` |
| an outdated signpost is still followed | 484 of 600 upheavals, and none without their last restart |
| stalled links go unnoticed, or their letters are not sent again; relief never comes, comes to all, or has no rest | the staged tests in `scale.rs` |

The backup in passes finishes fewer copies than the one before it, 208 against 706 in 400 seeds, since its tries are dropped on purpose.

Storms seldom stall a busy link, and their lag is too small for relief. So we forced both, once. With links called stalled after 0.3 ms, 3,000 seeds made 19 million
sidesteps and gave no wrong answer; four had a section of 2.0 to 2.5 s. With relief from 0.3 ms of lag, 2,000 storms passed.

Left as it is, and found by reading only: the pacer's longest pause now grows with a low `HOLDFAST_PACKETS_PER_S`, to about a second at 100.

**A signpost that could not be written was not tried again** until the root's members changed, nor a roster until the next order (found by reading). A disk that was full for
a moment thus left the node without them at its next start. Both are now tried every second, and an ordered restart waits for that. No answer depends on the write: what
the node says from memory is true, and only makes others wait. A crash before it is an old disk, as one a moment before the news would be. We weighed stopping the node or keeping it
silent, on paper. But every node writes a signpost when the root moves, so a cluster with full disks would lose even its reads.
