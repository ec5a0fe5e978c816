---
status: fixed
---
# force-trusts-removed: a salvage left out a node that an old file listed as removed

**How it showed.** A node is removed, and added again with another copy of the cluster file. A salvage begins from the old copy, and that node is slow to start. `force --accept-loss` did not wait for it, and asked for no `--without`.
Where it had the only copy, the home started afresh. The plan did say that the node was left out, and the cluster's own directories were untouched.

**Found by.** A model that tested the operator's tools, by reading.

**Cause.** `force` excused the silent nodes that the file lists as removed. That list is only a hint for `holdfast node`.

**Fix.** It no longer looks at the list. Only the nodes' own view excuses a node.

**Test.** `force::nor_because_an_old_file_lists_its_node_as_removed`, on real processes. It writes the old list into the file itself.

**Cost.** While the salvage's root has no leader, nodes that were removed for good may have to be named in `--without`. The refusal lists them.
