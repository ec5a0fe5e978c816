---
status: open
kind: slow
summary: If the folder of `backup --to` hangs while the backup slows the writers, they stay slowed.
workaround: End the command.
tests: [`hung-folder-keeps-limit`](../../testing/cases/cases/hung-folder-keeps-limit.py)
---
# hung-folder-keeps-limit: a hung folder keeps the writers slowed (open)

**Found by.** A model, in its check of backups and the operator's tools at release 0.4.0.

**How it shows.** If the folder of `backup --to` hangs while the backup slows the writers, they stay slowed.

**Cause.** The limit is renewed with every order, whatever the jobs report.

**Why it is open.** No fix has been tried yet. One to try: lift it while no job has moved for 10 s.
