---
status: open
kind: crashes
summary: `backup --to` fails once the first node of a shared file has been removed.
workaround: Grant the other nodes a new file.
tests: [`removed-node-bars-workers`](../../testing/cases/cases/removed-node-bars-workers.py)
---
# removed-node-bars-workers: a worker dials as its file's first node (open)

**Found by.** A model, in its check of backups and the operator's tools at release 0.4.0.

**How it shows.** `backup --to` fails once the first node of a shared file has been removed.

**Cause.** A worker is given only the cluster file, and takes its first role.

**Why it is open.** No fix has been tried yet. One to try: pass the node's number to its worker.
