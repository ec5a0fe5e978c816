---
status: open
kind: crashes
summary: `backup --to` fails in a folder that takes under about 0.4 MB/s for each job.
workaround: Use a single file, or a quicker folder.
tests: [`slow-folder-bars-all`](../../testing/cases/cases/slow-folder-bars-all.py)
---
# slow-folder-bars-all: a flush is not counted as progress (open)

**Found by.** A model, in its check of backups and the operator's tools at release 0.4.0.

**How it shows.** `backup --to` fails in a folder that takes under about 0.4 MB/s for each job.

**Cause.** A job reports nothing while it flushes, and all flush at once. After 90 s every node is barred.

**Why it is open.** No fix has been tried yet. One to try: count flushed steps as progress, and bar nobody for a standstill that all share.
