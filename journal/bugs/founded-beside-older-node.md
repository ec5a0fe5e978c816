---
status: fixed
---
# founded-beside-older-node: a new cluster with one node of 0.2.0 had no leaders

**Found by** a model testing upgrades, once. Two others staged it on real processes.

**How it showed.** Three new nodes started, one of them of 0.2.0. If a newer one won the root's first election, no home ever had a leader. `status` named the old node, and said to install a later release.

**Cause.** The founder required its own newest level, which shut the old node out. A home's first election needs every member.

**Fix.** It requires the newest level of all the nodes that have greeted it. The root's first election needs all its members, so those have.
Founding at level 1, and raising that once every node has reported, would also cover a node that starts late. But every new cluster would then serve at level 1 for a while, and for good if a program of 0.2.0 attached first.

**Cost.** Such a cluster needs `upgrade --finish`, like one that 0.2.0 has founded.

**What is left.** An older node that has not greeted the founder is refused with the reason, as after a finished upgrade. That takes cells, or more nodes than the root's election waits for.

**Test.** The case `founded-beside-older-node`.
