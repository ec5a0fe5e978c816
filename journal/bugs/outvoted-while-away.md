---
status: fixed
---
# outvoted-while-away: a replica that was found to differ in its absence served its bytes

**How it showed.** A follower sent a wrong digest and was cut off. The others outvoted it, or had a dispute over it and ended that. It returned and was elected, and a read gave bytes that nobody had written.
That would last until the comparison came round to the page again, which takes 17 minutes for each GiB.

**Found by.** A second reader of [differing-leader-answers](differing-leader-answers.md), by reading. The case with a dispute by a second reader of
[dispute-ends-without-the-wrong-one](dispute-ends-without-the-wrong-one.md). Both were then staged in the simulator.

**Cause.** The leader sent its verdict once, and moved on when the other two agreed. Only the wrong replica was to remember a doubt, and it had heard of none.

**Fix.** The others remember. A voter that is outvoted, or absent when a dispute ends, is a suspect for those pages. The leader names the suspects with each sample, and each voter logs them.
A suspect that answers again is compared on its pages next. If it is elected first, the answers to its first append open a dispute, so it does not serve.

A difference is known to a majority only once the next sample has reached it. If the leader dies in that moment, the pages count as not yet compared, which is the open part of differing-leader-answers.

**Test.** In `disks::suspects`: `a_replica_that_is_away_when_it_is_outvoted_does_not_serve_its_bytes`, also across a loss of power, and `a_replica_that_has_missed_the_whole_of_a_dispute_does_not_serve_its_side_of_it`.
`it_is_copied_afresh_soon_after_its_return_and_then_serves_at_once_when_it_is_elected` shows that suspicions end.

**Cost.** A suspect that is sound, or has just been copied afresh, stops its home for one more comparison if it is elected before all voters have agreed with it on those pages.
Wire version 38 has the suspects in each request to compare, one byte if there are none, and disk format 19 has them in the record of a dispute.
