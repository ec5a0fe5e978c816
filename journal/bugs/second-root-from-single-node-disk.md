---
status: fixed
---
# second-root-from-single-node-disk: a directory from a cluster of one made a second root

**How it showed.** A cluster of one node grew. That node came back with its directory from before, and the first cluster file. It elected itself at once, and served the past beside the real root.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row L9.

**Cause.** Neither its directory nor its file knew of any node to ask.

**Fix.** The [marker](all-empty.md) has the added nodes and the root's later members, so the old log gets no vote, not even its own. A lone root takes a second voter only once every node has noted its learners, and the marker is written before the note. If the marker goes back too, see [machines-from-before-a-growth](machines-from-before-a-growth.md).

**Test.** `markers_keep_directories_from_before_a_growth_from_serving`, in `testing/sim/tests/suite/limits.rs`. The runs of `--histories` no longer skip old disks in a cluster that began with one node.

**Cost.** As in all-empty.
