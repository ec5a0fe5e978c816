---
status: fixed
---
# wall-beside-dead-machines: a closed port stops the job while other machines are dead

Found by [staging more faults](../runs/check-of-ordinary-faults.md) in the simulator.

**Three nodes.** One node's port is closed, and another node dies, in either order. The two that run are a majority, since the walled one dials out, and the open one leads every group.
Yet nothing committed in 70 s, for any of the six pairs. Two closed ports do the same.
By reading, the cause is that a program itself collects a stamp's confirmations from a majority of the root, and it can reach only one of three. The leader could collect them for it.

**Seven nodes.** Nodes 2 and 3 are dead, and their replicas have been rebuilt. Then node 1's port is closed. It got no verdict in 70 s and kept its homes.
A tester's controls are the two machines after the suspect, dead or not. Both fail, so every tester takes the fault for its own. Controls could be chosen among the nodes that lead something.

**Fix.** A program [goes through another node](../decisions/out-of-reach.md#a-way-round) to a voter whose confirmation it lacks. Controls and the nodes' sample are taken from the nodes that lead something,
and each test draws its second control anew. We did not let the leader collect the confirmations, since that would cure only this case.

**Tests.** `the_job_goes_on_when_a_node_dies_beside_one_that_is_out_of_reach` and `a_closed_port_is_found_while_the_next_two_machines_are_dead`, in the simulator's `reach.rs`. Others there try every pair in both orders, two closed ports, and three dead machines.
