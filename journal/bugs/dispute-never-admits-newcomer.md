---
status: fixed
---
# dispute-never-admits-newcomer: a home stays in dispute with all three nodes up, and two of them right

**How it shows.** Node 0's replica is wrong, and the home is in dispute. Node 1 is paused and node 2 restarts, so the home loses its leader. Node 0 is paused and node 1 resumed, then the other way round, and then all run.
Node 0 is elected, two terms on, and does not serve. Node 2 is not admitted, so it answers no comparison, and the majority that [would end the dispute](../../crates/core/replication/repair.md) never forms. For the 30 s that it was watched, `status` said:

```
home 0  DISPUTED  0 of 3 caught up; node 0 is elected and not yet serving; node 1 waits for a leader; node 2 has restarted and waits to hear from its peers
```

No wrong answer was seen. One more restart of node 2 cured it, in 2 runs of 2.

It takes replicas that differ under good checksums. To get them, the cluster ran twice from copies of the same directories, with one write of a different value, and node 0 was given its directory of the other run. That makes the root's replicas differ too.

**Found by.** A model that tested node faults, on real processes, at `1dbda07c`. It showed in 2 of 4 runs of a script, and in 5 of 9 of a random harness. `e6a76805` hung once at the same step.
It did not show with replicas that agree (0 of 3), nor after a restart in a dispute with nobody paused (0 of 3).

**Cause.** The root's difference, not the home's. Node 0's wrong replica of the root led for two seconds before it was outvoted. It had node 2's last registration at another version, and a registration takes effect only after the one that it names.
So node 2's new process was registered in some copies of the view and not in others. Node 2 did not ask again, and the home's leader would not admit it.
The root was mended, but the nodes' copies were not, since a node is sent only the changes. Any home could thus refuse a restarted member, in dispute or not.

**Fix.** A node whose replica of the root is outvoted tells the root. That logs a later version of the view, which every node and program then gets whole. A node that does not find its process there registers again.

The node does not write this down. If it dies in the moment before the root has heard, the [wrong copies stay](wrong-views-stay.md) until their nodes restart.

**Test.** In `disks::suspects`: `a_home_admits_a_restarted_member_after_a_wrong_replica_of_the_root_has_led` and `a_node_that_only_a_wrong_replica_of_the_root_has_registered_registers_again`.
On real processes the script held in 6 runs of 6, where it had failed in 2 of 4.

**Cost.** Wire version 38 has one more request, and the root's log one more command. Each time that a replica of the root is outvoted, everybody is sent the whole view once.
