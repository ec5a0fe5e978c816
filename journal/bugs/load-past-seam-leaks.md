---
status: open
kind: crashes
summary: A dead load's memory beyond 2 TiB of a grown space stays taken after a restore into a cluster that was founded larger.
workaround: Let a program attach, and so free it, before the backup.
tests: [`load-past-seam-leaks`](../../testing/cases/cases/load-past-seam-leaks.py)
---
# load-past-seam-leaks: a load's record has offsets (open)

**Found by.** A model, in its check of backups and the operator's tools at release 0.4.0.

**How it shows.** A dead load's memory beyond 2 TiB of a grown space stays taken after a restore into a cluster that was founded larger.

**Cause.** The record stores offsets, which differ between the two clusters.

**Why it is open.** No fix has been tried yet. One to try: store distances, as the backup's file does.
