---
status: fixed
---
# dispute-never-ends: two sound replicas could not outvote the third

**How it showed.** In the simulator. A leader made a commit's writes and was paused before the log had the decision. The other two fell into [dispute](differing-leader-answers.md) before they could settle the try.
When the first came back as a follower, all three digests differed, and the home served nobody for good.

**Found by.** A second reader of the fix for differing-leader-answers, in the simulator.

**Cause.** In a dispute a digest leaves out nothing, and no try is settled. Only the present leader logged the decisions that it had acted on. That was enough where the former leader was the preferred one, and soon led again.

**Fix.** In a dispute, a voter's answer names the decisions that it has acted on and that the log lacks. The leader logs them with its own.

**Test.** `disks::a_dispute_ends_though_the_third_replica_is_a_commit_ahead_of_the_log` in the simulator.

**Cost.** Wire version 38 has one more byte in each answer to a comparison. The leader takes the former leader's word for those decisions, as the group would if that one were elected again.
