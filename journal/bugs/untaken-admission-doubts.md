---
status: fixed
---
# untaken-admission-doubts: a group waited for the operator because of an admission that never took effect

**How it showed.** Node 2 had crashed, and its admission had been ended. Node 1's disk was emptied, and both started again. Node 0 had kept running, and yet one home waited for node 1's former disk.

**Found by.** A test of the simulator, `a_twin_that_still_takes_itself_for_the_leader_is_exposed_by_a_marker`, once a change elsewhere had shifted its timing.

**Cause.** Node 0 still led when it heard from node 2, and logged an admission that it could not commit. By that entry, nodes 1 and 2 were a quorum that might have committed without it.

**Fix.** An admission counts as none if it names the process that answers, and that process's log is whole and ends before the entry. It has not restarted since, so it has acknowledged nothing under that admission.

**Test.** The one above, and `an_admission_that_has_not_reached_its_process_casts_no_doubt`, which also has the cases that must still wait.

**The model** got the rule after the code did. `an_untaken_admission_casts_no_doubt_on_an_empty_disk` plays the election that the former rule held up.
`an_old_disk_does_not_pass_for_an_untaken_admission` and `nor_for_one_that_is_pending` visit every state of three voters with a write and two bad disks, and find no loss.
Without the check of the process (`UntakenAdmissionNamesTheVoter`) both lose a write: node 2 takes its admission, acknowledges the write, and returns with a disk from before, while the leader's is emptied.
The model also asks that the log be whole and end before the entry, but none of its tests shows that those two are needed. They rest on the unit test.

**Cost.** None in speed. By argument, not by a run: [the limit](../../crates/core/replication/recovery.md#what-no-rule-can-tell) of a twin beside an empty machine now also takes in a third whose admission never reached it.
