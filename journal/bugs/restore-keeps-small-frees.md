---
status: open
kind: crashes
summary: Pages whose small blocks were freed in the last second before a backup keep their room in the restored cluster.
workaround: Wait some seconds before the backup.
tests: [`restore-keeps-small-frees`](../../testing/cases/cases/restore-keeps-small-frees.py)
---
# restore-keeps-small-frees: a backup lacks the notes of freed pages (open)

**Found by.** A model, in its check of backups and the operator's tools at release 0.4.0.

**How it shows.** Pages whose small blocks were freed in the last second before a backup keep their room in the restored cluster.

**Cause.** A backup has those pages but not the homes' notes of them, and only noted pages are reclaimed.

**Why it is open.** No fix has been tried yet. One to try: have a backup carry the notes, or wait for them.
