---
status: fixed
---
# A member that a firewall rejected did not make up the quorum

**How it shows.** A firewall rejects node 2's connections for over three seconds. Node 0 dies before node 2 has been admitted again and has caught up. Nodes 1 and 2 run and have never restarted, but wait for node 0 or for the operator. `status` names the command, and nothing is lost. This is what is left of `dismissed-majority`: a pause, or a cut that drops packets, does not cause it.

**Found by.** A second reader of the fix for old-and-empty, in the simulator.

**Cause.** A leader [ends the admission](old-and-empty.md) of a process whose machine refuses connections, and a firewall's refusal looks like a dead process's.

**Why it stayed open at first.** Take three runs.
1. The one above, in which nodes 1 and 2 should go on.
2. Node 0 is only cut off, which those two cannot tell from the first. If they go on they acknowledge a write. Then node 1 comes back empty, and node 2 with a disk from when it was rejected.
3. Node 2 crashes, node 1's machine is replaced, and node 2 starts again. Node 0 cannot tell this from the second, since a firewall's refusal is a dead process's. It is how `twin-and-empty-disk` begins, and it must need no operator.

So either the first run waits, or the third does, or the second loses a write. The second has two bad disks, which is more than the guarantees assume. So this is a choice among three costs, and the rarest wait was chosen.

**What was tried.** Letting a quorum of replicas that have kept running recover without the rest: the first run goes on, and the second loses its write. Ending no admission: the third waits.

**Fix.** No admission is ended any more, and [the third run waits](../decisions/forgetful-voters.md).

**Test.** In `absentees::`, in the order of the runs: `a_member_that_a_firewall_rejected_makes_up_the_quorum`, `what_a_rejected_member_commits_is_not_lost_to_one_that_kept_running`
and `a_replica_that_kept_running_goes_on_beside_an_empty_disk_and_a_restart_on_the_operators_word`.
