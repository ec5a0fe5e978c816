# added-node-not-named: the root waits for a dead new node that `status` does not name (open)

**How it shows.** In `--repairs` seed 80412109, node 1 of three is dead. Node 3 is added, and later node 4. At that moment all lose power, and node 4 dies again for good. The operator gives up node 1, the only one that is named, and the root has no leader to the end of the run. No write is lost.

**Cause.** Only partly traced. Since [former-three](bug-former-three.md) the root's recovery needs more than half of the nodes that are not its members, so here both 3 and 4. The candidate keeps probing node 4, but the list of awaited nodes never has it. We have not found why, nor tried whether giving node 4 up ends the wait.

**Why it is open.** It was found last, and no fix has been tried.

**Test.** `open::the_operator_is_told_of_a_new_node_that_died_before_the_root_recovered`, which runs that seed. It is expected to fail.
