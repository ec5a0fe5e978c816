---
status: fixed
---
# removed-node-blinds-metrics: a healthy node's metrics said that it did not answer

**Found by** a model that tested keys and lineages of 0.4.0 from outside.

**How it showed.** Two nodes shared a file, and the first was removed. The other's metrics had `holdfast_answering 0`, and lacked its disk, memory and replicas.

**Cause.** That of [removed-node-bars-workers](removed-node-bars-workers.md): the node asked itself in the file's first role.

**Fix.** The same, at the same cost.

**Tests.** The case `removed-node-blinds-metrics`.
