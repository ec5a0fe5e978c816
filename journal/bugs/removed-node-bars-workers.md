---
status: fixed
---
# removed-node-bars-workers: no backup into a folder once the first node of a shared file was removed

**Found by** a model that tested the operator's tools of 0.4.0 from outside.

**How it showed.** One file was granted for several nodes, as `holdfast run` does, and the first was removed. Every worker was refused, so `backup --to` failed, and a run could not save.

**Cause.** A client with such a file always proved its first role.

**Fix.** A client that is refused as a removed node goes on to the file's next role. That covers workers, metrics, `status` and `backup --out` at once, where passing the node's number would have covered two. It grants nothing: the file had those roles. The cost is one more handshake for each removed role.

**Tests.** The case `removed-node-bars-workers`.
