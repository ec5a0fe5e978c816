---
status: fixed
---
# full-node-refuses-backups: one node that was full of outcomes kept backups out

**How it showed.** A second reading of the fix for [ended-epochs-grow](ended-epochs-grow.md). One small node of three was full of outcomes, and nobody was attached. No backup could be taken, which is how data gets to a larger cluster.
With one replica, or with all nodes full, nothing but more memory gave access to the data. A salvage's backup joins in the same way.

**Found by.** A second reader of the fix for ended-epochs-grow.

**Cause.** A backup joined as any program does, and the root refused all those.

**Fix.** It says that it is a backup, and the root lets it in. It only reads, so no witness keeps anything of it. `status` now also says that stopping the node ends the refusal.

**Test.** `epochs::a_node_that_is_full_of_outcomes_keeps_no_backup_out_and_nobody_once_it_is_stopped`, in the simulator's suite. Twenty backups leave the node no fuller.

**Cost.** A join has a third purpose, on the wire and in the root's log.
