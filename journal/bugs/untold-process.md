---
status: fixed
---
# untold-process: a given-up process was never told, and never named

**How it showed.** A hung node was given up. The others lost power again, and it woke. All members ran, `status` named nobody, and the root had no leader.

**Found by.** The review of `b30b8ef7`, as the case `untold-process`.

**Cause.** The root's log had replaced that process, so its account did not count. Only a leader or a node's view could have told it to exit, and there was neither.

**Fix.** A replica of the root answers such an account with the view of its log. The process exits, and `status` names the node.

**Test.** `absentees::a_process_that_was_given_up_ends_though_the_root_has_no_leader`.

**Cost.** None.
