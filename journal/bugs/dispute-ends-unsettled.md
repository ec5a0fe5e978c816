---
status: fixed
---
# A dispute ended that nothing had settled

**How it showed.** In the simulator, in two ways. A [disputed](disputed-reads.md) home served again, with its replicas still different, if a section of two homes was writing any byte of the page when the leader stopped. And it did when one replica of a pair was restarted.

**Found by.** A second reader of the fix for disputed-reads, in the simulator.

**Cause.** A digest left out every page that a prepared try writes, and a leader in dispute decides no try. So the next digests agreed. And the word of a dispute travelled with Raft's votes, which a recovery election does not use.

**Fix.** A digest leaves out only the bytes that prepared tries write. The word travels with the answer to an append, since every leader needs those from a majority before it serves. For a try that writes all the very bytes that differ, see [differing-leader-answers](differing-leader-answers.md).

**Test.** `a_dispute_does_not_end_because_a_prepared_try_writes_to_the_page` and `a_dispute_does_not_end_because_one_of_a_pair_restarts` in the simulator.

**Cost.** A digest copies each of its pages that a prepared try writes. Busy pages, which were seldom compared, now are.
