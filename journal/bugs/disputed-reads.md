---
status: fixed
---
# A home served while its replicas were in dispute

**How it showed.** In the case `disputed-reads` the only two replicas that run differ. `status` said `DISPUTED`, and the leader went on returning bytes that nobody wrote.

**Found by.** The review of `b30b8ef7`, as the case `disputed-reads`. The project's earlier records had a form of it (A4).

**Cause.** The verdict was only reported. A new leader forgot it, and it also lapsed if the replica that differed went away.

**Fix.** A home's leader that is in dispute has its machine follow, so it answers nothing, and goes on comparing. Voters hear of the dispute with each sample, and [pass it on](dispute-ends-unsettled.md) to the next leader. It ends only if all voters agree, or two that are not borrowed make a majority. The leader then steps down, and the next one serves. The case's flipped bit is now [caught earlier](rotten-memory.md), so the tests make the replicas differ as a bug would.

**Test.** `a_home_in_dispute_serves_nobody_under_any_leader_until_a_third_replica_decides` and `a_dispute_does_not_end_because_the_replica_that_is_right_goes_away` in the simulator.

**Cost.** Wire version 37. A home in dispute is unavailable until a further replica decides, or the operator empties the wrong one. The end of a dispute takes an election.
