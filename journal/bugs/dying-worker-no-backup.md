---
status: open
kind: crashes
summary: `backup --to` never ends if one node's worker is killed again and again.
workaround: Stop that node, or give it more memory.
tests: [`dying-worker-no-backup`](../../testing/cases/cases/dying-worker-no-backup.py)
---
# dying-worker-no-backup: a worker that starts again seems to move (open)

**Found by.** A model, in its check of backups and the operator's tools at release 0.4.0.

**How it shows.** `backup --to` never ends if one node's worker is killed again and again.

**Cause.** A new worker's progress begins at zero, and any change counts as a move.

**Why it is open.** No fix has been tried yet. One to try: count only a job's highest progress, and bar a node that keeps starting again.
