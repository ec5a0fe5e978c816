---
status: fixed
---
# dispute-ends-without-the-wrong-one: a replica that had been found to differ served its bytes

**How it showed.** Two replicas were in dispute, and the third was away. The third returned while the wrong one was cut off, and the two that were right ended the dispute. Later the wrong one was back, and was elected.
A read gave bytes that nobody had written. That would last until the comparison came round to the page again, which takes 17 minutes for each GiB.

**Found by.** A second reader of [differing-leader-answers](differing-leader-answers.md), in the simulator.

**Cause.** A follower took its leader's word that the dispute was over, though its own digest had not been part of the verdict.

**Fix.** Each voter doubts its copy of the disputed pages until a majority has had the same digest of them, or it is copied afresh. The leader names the majority's digest with its next sample. A replica that is elected with a doubt opens the dispute again.
A doubt is kept on the disk as a dispute is.

This did not cover a replica that was [away before it had heard of any difference](outvoted-while-away.md), nor one [whose disk was damaged](damage-forgets-dispute.md). Those were fixed apart.

**Test.** `disks::a_replica_that_has_missed_the_end_of_a_dispute_does_not_serve_its_side_of_it`, with and without a restart. Since the voters keep suspects, that passes even without this fix.
`disks::suspects::a_replica_that_has_missed_the_end_of_a_dispute_doubts_itself_though_nobody_suspects_it` does not: there the other voter has been emptied.
`the_replicas_that_were_right_in_a_dispute_serve_at_once_when_they_are_elected` shows that doubts end.

**Cost.** A sound replica that has missed a dispute's end stops its home for one more comparison, if it is elected or restarts within the pass. Wire version 38 has a digest more in each request to compare.
