# Open: a member that a firewall rejected does not make up the quorum

**How it shows.** A firewall rejects node 2's connections for over three seconds. Node 0 dies before node 2 has been admitted again and has caught up. Nodes 1 and 2 run and have never restarted, but wait for node 0 or for the operator. `status` names the command, and nothing is lost. This is what is left of `dismissed-majority`: a pause, or a cut that drops packets, does not cause it.

**Cause.** A leader [ends the admission](bug-old-and-empty.md) of a process whose machine refuses connections, and a firewall's refusal looks like a dead process's.

**Why it is not fixed.** A replica that kept running vouches beside an empty disk because a member without an admission can commit nothing behind its back. To count node 2 again without a commit by the other two would make that false, and so trade this wait for a lost write. Ending no admission would cure it, but then a crashed member and a machine that is replaced by an empty one would need the operator, and `twin-and-empty-disk` demands that they do not.

**Test.** `absentees::a_member_that_a_firewall_rejected_makes_up_the_quorum`, marked as expected to fail. It demands the data after the operator's word. `a_live_process_that_was_taken_for_dead_is_admitted_again` shows the usual end.

**How to avoid it.** Let firewalls between the nodes drop packets, and not reject them.
