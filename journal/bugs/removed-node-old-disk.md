---
status: fixed
---
# Removed nodes with old disks revived the root

**How it showed.** In one storm of 100,000, removed nodes came back with disks from when they were the root, could not reach the cluster, and served its past.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row L12.

**Cause and fix.** As in [former-three](former-three.md): they asked only each other, and must now hear from more than half of the other nodes that they know of. They know of nodes that were added later from [the marker](added-three.md). [What is left](machines-from-before-a-growth.md) takes whole machines from before a growth. The storms lose a node's marker with its disk, so they still count such a founder as spoiled until it has heard from the root.

**Test.** `absentees::removed_nodes_with_old_disks_make_no_second_root`.

**Cost.** As in former-three.
