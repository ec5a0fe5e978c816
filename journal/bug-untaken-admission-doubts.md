# untaken-admission-doubts: a group waited for the operator because of an admission that never took effect

**How it showed.** Node 2 had crashed, and its admission had been ended. Node 1's disk was emptied, and both started again. Node 0 had kept running, and yet one home waited for node 1's former disk.

**Found by.** A test of the simulator, `a_twin_that_still_takes_itself_for_the_leader_is_exposed_by_a_marker`, once a change elsewhere had shifted its timing.

**Cause.** Node 0 still led when it heard from node 2, and logged an admission that it could not commit. By that entry, nodes 1 and 2 were a quorum that might have committed without it.

**Fix.** An admission counts as none if it names the process that answers, and that process's log is whole and ends before the entry. It has not restarted since, so it has acknowledged nothing under that admission.

**Test.** The one above, and `an_admission_that_has_not_reached_its_process_casts_no_doubt`, which also has the cases that must still wait.

**Cost.** None.
