---
status: open
kind: crashes
summary: The parts of a killed backup can take the room that the next one needs, so none succeeds.
workaround: Delete the `parts-*` folders that no point names.
tests: [`leftovers-fill-folder`](../../testing/cases/cases/leftovers-fill-folder.py)
---
# leftovers-fill-folder: leftovers go only after a success (open)

**Found by.** A model, in its check of backups and the operator's tools at release 0.4.0.

**How it shows.** The parts of a killed backup can take the room that the next one needs, so none succeeds.

**Cause.** `take` sweeps only after it has published its point.

**Why it is open.** No fix has been tried yet. One to try: sweep first.
