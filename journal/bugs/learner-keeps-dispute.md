---
status: fixed
---
# learner-keeps-dispute: a learner opened a settled dispute again and again

**How it showed.** A home had a learner when a dispute began. The third voter returned and decided, but the home stayed `DISPUTED`, with an election every two seconds, until the learner's node was killed.

**Found by.** A model that tested the fix for [rebuild-ends-dispute](rebuild-ends-dispute.md), on real processes. The first difference was forged in a stopped node's checkpoint, under good checksums.

**Cause.** That fix had a leader tell all its followers of a dispute, but only voters were asked for digests, and only that question says that a dispute has ended. The learner kept it, and told each new leader.

**Fix.** Learners are asked too. One that has the wrong bytes is outvoted like a voter, and one that misses the end is a suspect.

**Test.** `disks::suspects::a_dispute_ends_for_a_learner_too`, in the simulator.

**Cost.** A learner hashes 256 pages a second, as a voter does.
