---
status: open
kind: crashes
summary: `holdfast run` cannot save 64 MiB or more if the folder with its command was renamed meanwhile.
workaround: Rename it back, and run again.
tests: [`renamed-run-cannot-save`](../../testing/cases/cases/renamed-run-cannot-save.py)
---
# renamed-run-cannot-save: a worker is started by an old path (open)

**Found by.** A model, in its check of backups and the operator's tools at release 0.4.0.

**How it shows.** `holdfast run` cannot save 64 MiB or more if the folder with its command was renamed meanwhile.

**Cause.** A node starts its worker by the path that its program had at the start.

**Why it is open.** No fix has been tried yet. One to try: start the worker from the running file, and let `run` fall back to a single file.
