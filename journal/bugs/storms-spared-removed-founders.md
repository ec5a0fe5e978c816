---
status: fixed
---
# storms-spared-removed-founders: storms spoiled no further disk while a removed first node had not heard

**How it showed.** By reading the storms. A first node of the root that had been removed counted as their one bad disk until it had noted that, so nothing else was spoiled meanwhile.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row W6.

**Cause.** Former members with old disks could once [make a second root](removed-node-old-disk.md), and the storms were changed to avoid that.

**Fix.** They go on spoiling disks. They spare only [what no rule can tell](machines-from-before-a-growth.md): while another first node that was spoiled has not heard, a spoiled node keeps its marker.

**Test.** Every storm, and `--upheavals` above all.

**Cost.** None.
