---
status: limit
kind: old-machines
summary: With `--replicas 1`, a node that starts from an old directory serves the past, unless it is the root's and another node remembers a later program.
workaround: Use three replicas.
tests: [`a_single_replicas_old_disk_loses_no_write`](../../testing/sim/tests/suite/limits.rs)
---
# lone-root-old-disk: an old disk in a group of one (open)

**How it shows.** With `--replicas 1`, a node comes back with an old copy of its directory. Its homes serve the past. On one or two nodes the root has a single voter too, and gives out epochs and stamps a second time, unless the other node can show that it is old.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row L8.

**Cause.** The only copy has gone back.

**Why no fix can exist.** Take a second run, in which the cluster loses power when the copy is made. The node starts with the same bytes, and no other node took part in its commits. It must then go on.
A marker that outlives the directory could tell the two runs apart only if each commit were flushed to it too, and if it did not go back with the disk. Even then the node could not tell an accident from a directory that was put back on purpose, which the same line must start (`directories_that_are_all_put_back_on_purpose_go_on`).
One that followed the log's end less closely would still catch many old directories, at that same price. It was not built.
On two nodes the *root* could be given a second replica. That was weighed, and not built: the same disk takes the node's homes back, so the write is lost all the same, and either node's death would then stop the whole cluster.

**What was done.** `init`, `remove` and `replace` say so for a single replica, and say what a pair cannot notice. The [marker](all-empty.md) stops a directory from before the root last changed its members.
And a lone root is now `LOST` if a home on any node remembers an epoch that the root's log has not begun. That catches the root's old disk even after both nodes have restarted, if some later program had its witness on the other node for a few seconds. It costs a field in accounts, and nothing on the disk.

**Test.** In `testing/sim/tests/suite/limits.rs`: `a_single_replicas_old_disk_loses_no_write`, marked as expected to fail, and `a_single_replica_goes_on_after_a_power_loss`. `a_lone_roots_old_disk_is_noticed_by_the_epochs_that_the_other_nodes_home_has_seen` shows what is caught. `init_and_remove_say_what_few_replicas_cannot_notice` checks the warnings.

**How to avoid it.** Run three replicas, or never start a node from a snapshot of its disk.
