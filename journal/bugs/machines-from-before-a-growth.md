---
status: limit
kind: old-machines
summary: The first nodes serve the past, if all their directories, files and markers come back from before an `add`, and the added nodes are out of reach.
workaround: Hand out the new cluster file, and delete old images.
tests: [`whole_machines_from_before_a_growth_lose_no_write`](../../testing/sim/tests/suite/limits.rs)
---
# machines-from-before-a-growth: whole machines go back to before the cluster grew (open)

**How it shows.** Nodes were added, and confirmed writes. Then every machine that the first cluster file lists is as it was before that: its directory, its cluster file and its marker. The added nodes are out of reach. The first nodes serve the past to programs that have the first file.
This is what is left of [added-three](added-three.md), [second-root-from-single-node-disk](second-root-from-single-node-disk.md) and [second-root-removed-node](second-root-removed-node.md).

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as rows L7, L9, L10 and L12.

**Cause.** Nothing on those machines tells of the added nodes.

**Why no fix can exist.** Take a second run, in which the cluster loses power when the images are made, and never grows. The machines have the same bytes, and hear only each other. They must then go on.
To refuse the growth of a cluster of one or two would not close it, since three do the same. Programs that have the later file ignore the old nodes.

**Test.** In `testing/sim/tests/suite/limits.rs`: `whole_machines_from_before_a_growth_lose_no_write`, marked as expected to fail, and `a_cluster_that_never_grew_goes_on_after_a_power_loss`. Each runs with one, two and three first nodes.

**How to avoid it.** After `add` or `replace`, give every program the new cluster file, and delete the machines' earlier images.
