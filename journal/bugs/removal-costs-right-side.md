---
status: fixed
---
# removal-costs-right-side: the only right replica is deleted as it leaves

**Closed** by the rules in [halting](../decisions/halting.md). Its test is now in the simulator's `disks::leavers`. The rest of this entry is from before.

**How it showed.** A home's replicas differ under good checksums. The wrong one leads and has been copied to a newcomer, and the only right one is being moved away.
Its removal was logged before its digest arrived. Its node then dropped the replica, and no salvage could give the right bytes. The home blocked until a restore.
If the comparison had not reached those pages, nobody knew of the difference, and the wrong bytes were served for good.

**Found by.** The author of the fix for [demotion-ends-dispute](demotion-ends-dispute.md), in the simulator.

**Cause.** A move did not wait for a comparison. A logged change of members cannot be called back, and a node drops each replica that the view does not give it.

**Fix.**
1. A home's leaver stays a learner until it has agreed with the leader on every page, or is outvoted. If it differs, the dispute keeps it. In that pass a sample begins as soon as the last is answered.
   No copy ceases to be borrowed on a sample that the leaver has missed. Other changes of members go on meanwhile.
2. A leaver that has answered no sample in time for 5 s is removed without that, since a replica is often moved just because it is dead, slow or out of room. Its digest may still arrive.
   So the leader tells the root of a removal only once that digest is in or overdue, and not while digests differ or the home is in dispute. The view still lists the leaver, so its node keeps the files for a salvage, and `remove` does not say `Done`.

**Still open.** A leaver that is down or cut off for its move, or so slow that it answers no sample within a second for 5 s, is never compared. Nobody learns of the difference, the wrong bytes are served, and its node deletes the replica.

The wrong answer has no fix. The others see just what they would if they were right and the leaver were dead, and in that run they must serve and finish the move. It is the run of [differing-leader-answers](differing-leader-answers.md).
The deletion could be avoided, at a price. These were considered, and not built:
- **Awaiting a leaver for as long as its node runs.** One whose disk hangs or is full runs too, and may never yield a digest. Its move would never end. A leaver that is cut off would gain nothing.
- **Keeping the files of every replica that has left uncompared.** That is each replica of a node that was away for two minutes. They are at an earlier entry than any peer, so no later comparison can clear them, or tell the operator that they matter.
  The node would keep them for good, and lack the room for its share.

**What else was tried.** A first version had only the pass, and gave each leaver 10 s from its demotion. It still deleted a leaver whose digest came after that, and an existing test had to wait longer for it.

**Test.** In the simulator's `disks::suspects`. These fail without the pass: `the_right_replica_is_not_removed_before_it_has_been_compared`, `a_leaver_is_compared_on_the_pages_that_the_walk_has_passed`,
`a_leaver_that_misses_some_samples_is_not_outvoted_by_a_copy` and `a_leaver_that_agrees_is_removed_after_a_whole_pass_without_pauses`.
These fail without the second part: `the_right_side_of_a_dispute_outlasts_a_removal_that_is_logged_already`, which first showed the bug, and the two that follow it.
`a_leaver_that_yields_no_digest_does_not_hold_up_its_move` fails without the limit of 5 s. `the_right_replica_outlasts_a_move_during_which_it_is_cut_off` is expected to fail.

On real processes, a page was forged in one checkpoint of a pair of 100 MiB, and the right node was removed at once. Before the fix `remove` said `Done`, and a read gave the forged bytes. With it the home is `DISPUTED`, and the right files stay. That is one run of each.

**Cost.** A move takes longer by a pass, at one exchange with the members for each 256 pages, and the old replica keeps its room that long. Every member hashes the whole home once, and a new leader begins the pass again, which [was a bug](move-restarts-with-each-leader.md).
On real processes, in one run of a debug build on an overloaded machine, the pass over a busy home of 256 MiB took 10 s, and its copy 12 s. A leaver that is dead holds its move up for a second more, or for up to 6 s if it has only just died or the leader is new. No format changes.
