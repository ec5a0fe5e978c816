---
status: open
kind: crashes
summary: A node's metrics call it silent once the first node of its shared file has been removed.
workaround: Grant the other nodes a new file.
tests: [`removed-node-blinds-metrics`](../../testing/cases/cases/removed-node-blinds-metrics.py)
---
# removed-node-blinds-metrics: metrics dial as the file's first node (open)

**Found by.** A model, in its check of backups and the operator's tools at release 0.4.0.

**How it shows.** A node's metrics call it silent once the first node of its shared file has been removed.

**Cause.** The same as in [removed-node-bars-workers](removed-node-bars-workers.md).

**Why it is open.** No fix has been tried yet. One to try: dial as that node.
