---
status: open
kind: crashes
summary: `backup --to` fails on a share that refuses `chmod`.
workaround: Use a single file.
tests: [`share-without-chmod`](../../testing/cases/cases/share-without-chmod.py)
---
# share-without-chmod: a refused `chmod` is fatal (open)

**Found by.** A model, in its check of backups and the operator's tools at release 0.4.0.

**How it shows.** `backup --to` fails on a share that refuses `chmod`.

**Cause.** `take` and `Point::publish` end at a failed change of mode.

**Why it is open.** No fix has been tried yet. One to try: go on without it.
