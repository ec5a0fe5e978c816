---
status: fixed
---
# The root's former members recovered without the present ones

**How it showed.** Of four nodes, node 2 died and was rebuilt on node 3. Nodes 0 and 1 came back with disks from before, and node 2 with its own. They made a root of the past, and a write that node 3 had was lost. `five-before-they-know` and `removed-node-old-disk` are the same after a growth or a removal.

**Found by.** The review of `b30b8ef7`, as the case `former-three`. The project's earlier records had a form of it (L7 and L12).

**Cause.** A recovery election of a root with several voters asked only the members that its own log named. Their notes were as old as their logs.

**Fix.** It also needs the votes of more than half of the nodes that are no members, and of every one that answers. It stands only once that many answer, or members would give up their admissions in vain. The root promotes a learner only once half of the nodes that are no voters have noted it. Nodes that were added after the old disks were copied are known from the cluster file and from the marker beside it.

**Test.** `absentees::former_members_with_old_disks_wait_for_the_other_nodes`, which catches the planted `RootAsksOnlyMembers`, and `the_root_promotes_a_learner_only_once_half_of_the_other_nodes_have_noted_it`. Four more there show that it waits no more than it must.

**Cost.** After a power loss the root waits, for the nodes or for the operator, if half or more of its non-members are silent: the fourth of four nodes, either of the last two of seven, or a node that was added and never started. A recovery election of such a root takes one more round trip. A dead member of the root is not replaced while more than half of the other nodes are dead, until they are removed or given up.
