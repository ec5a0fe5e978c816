---
status: fixed
---
# salvage-wants-removed-node: a salvage asked for nodes that were removed long ago

**Found by** a model that tested `holdfast run` and the operator's tools of 0.4.0 from outside.

**How it showed.** The first machines had been replaced, and then all the root's disks were lost. `force` asked for one of the first nodes, and did not take a real one that ran empty. The intact homes could not be backed up.

**Cause.** With no copy of the root, the view has each group where it was founded. And an empty node that is not among those hosts no replica that could be forced on.

**Fix.** `force` puts each home where its replicas say. If all of a group's founders were removed and nothing is known of it, the nodes that answer stand for them. A salvage's node makes an empty replica of the root when it is told to force that on. There is no cost.

**Tests.** The case `salvage-wants-removed-node`, which also restores the backup and compares it with the disks that were left.
