# added-node-never-answers: with cells, the root waits for a new node that runs (open)

**How it shows.** In `--upheavals` seed 80301241, a cluster with three cells has removed seven of its nodes, which are off. Node 12 is added. A tenth of a second later all nodes restart, one voter with an empty disk, which the operator gives up. The root has no leader to the end of the run. No write is lost.

**Cause.** Only partly traced. Since [former-three](bug-former-three.md) the root's recovery needs more than half of the nodes that are not its members, and here that is node 12 alone. The candidate probes it twenty times a second, and node 12, which runs, never sends an account. We have not found whether the probes are lost in the cells or ignored, nor whether giving node 12 up would end the wait.

**Why it is open.** It was found last, and no fix has been tried.

**Test.** `open::the_root_recovers_in_cells_just_after_a_node_was_added`, which runs that seed. It is expected to fail.
