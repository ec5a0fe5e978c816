---
status: fixed
---
# added-three: old directories went on without a node that was added since

**How it showed.** Node 3 took node 2's place, and acknowledged a write. Nodes 0 and 1 came back with directories from before, node 2 with its own, all with the first cluster file, while node 3 was out of reach. They recovered by themselves, and the write was lost.

**Found by.** The review of `b30b8ef7`, as the case `added-three`.

**Cause.** Nothing that the three had told of node 3, so no rule about whom to ask could help.

**Fix.** The [marker](all-empty.md) is a copy of the note: the added nodes, and the root's last members. A node that starts goes by the later of the two, so an old directory knows that its log is behind, and votes for no such log.
If the markers go back too, with the whole machines, nothing is left to tell: see [machines-from-before-a-growth](machines-from-before-a-growth.md).

**Test.** `old_directories_do_not_go_on_without_a_node_that_was_added_since`, in `crates/cli/tests/commands/founding.rs`.

**Cost.** As in all-empty.
