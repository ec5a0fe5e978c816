---
status: fixed
---
# demotion-ends-dispute: a dispute ended because its right side was already leaving

**How it showed.** The wrong replica led, and had been copied to a newcomer. It logged the demotion of the right one, and then found that they differed. The demotion took effect, the remaining voters agreed, and the home served bytes that nobody wrote. The right copy was deleted.

**Found by.** The author of the fix for [rebuild-ends-dispute](rebuild-ends-dispute.md), by reading. It was then staged in the simulator.

**Cause.** A comparison counted only those who were voters when it was judged, up to a second after their digests had come.

**Fix.**
- Learners are compared. Only voters make a majority, but a learner that differs or is absent keeps a dispute open. The leader in dispute does not remove it.
- A home's leader changes no members while it holds digests that differ, even before it has judged them.
- A removal that was logged before the digest came cannot be called back. The leader then keeps the dispute as one with [damage](damage-forgets-dispute.md), so the agreement of a replica and its copies does not end it.

**What is left.** In that last case the right copy was deleted, and a replica that left before its differing pages had been compared was never missed. Both are [fixed apart](removal-costs-right-side.md),
but for a leaver that yields no digest.

**Test.** In `disks::suspects`: `a_dispute_does_not_end_because_the_right_replica_is_demoted`, `the_right_replica_is_not_removed_while_its_digest_waits_to_be_judged` and `a_dispute_does_not_end_because_the_right_replica_is_removed`.

**Cost.** To end a dispute by emptying the wrong node, the home's learners must run too, and one that was copied from the wrong replica must be emptied as well.
