---
status: open
kind: crashes
summary: A restore from a folder on a full volume fails, though `TMPDIR` has room.
workaround: Mount the folder read-only, or make room.
tests: [`full-folder-no-restore`](../../testing/cases/cases/full-folder-no-restore.py)
---
# full-folder-no-restore: a restore spools beside the backup (open)

**Found by.** A model, in its check of backups and the operator's tools at release 0.4.0.

**How it shows.** A restore from a folder on a full volume fails, though `TMPDIR` has room.

**Cause.** The command puts its temporary file beside the backup if it can make an empty file there.

**Why it is open.** No fix has been tried yet. One to try: obey `TMPDIR`.
