---
status: open
kind: crashes
summary: A `holdfast run` that starts from a small backup forgets that the space had grown.
workaround: Give `--space`.
tests: [`run-forgets-growth`](../../testing/cases/cases/run-forgets-growth.py)
---
# run-forgets-growth: a single file has no size of the space (open)

**Found by.** A model, in its check of backups and the operator's tools at release 0.4.0.

**How it shows.** A `holdfast run` that starts from a small backup forgets that the space had grown.

**Cause.** For a single file, the size is taken from the end of its data.

**Why it is open.** No fix has been tried yet. One to try: note the size in `run.json`.
