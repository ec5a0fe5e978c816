---
status: fixed
---
# second-root-removed-node: a lone root's old directory asked only a node that was removed unheard

**How it showed.** Of two nodes with `--replicas 1`, the one that held nothing was removed while it was away, and the cluster grew. The root's node came back with its directory from before. It asked only the removed node, and made a second root.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row L10.

**Cause.** A node that holds nothing is removed without being asked, since it may be gone. So it had noted nothing.

**Fix.** As in [second-root-from-single-node-disk](second-root-from-single-node-disk.md): the root's own node has a marker. If the marker goes back too, see [machines-from-before-a-growth](machines-from-before-a-growth.md).

**Test.** `markers_keep_directories_from_before_a_growth_from_serving`, in `testing/sim/tests/suite/limits.rs`.

**Cost.** As in [all-empty](all-empty.md).
