---
status: open
kind: crashes
summary: The initialiser of a static with unused bytes can end the program, if a plain section first reaches it.
workaround: Reach the static before any section, or zero it first.
tests: [`static-stale-bytes`](../../testing/cases/cases/static-stale-bytes.py)
---
# static-stale-bytes: unused bytes of a static pass for pointers (open)

**Found by.** A model, in its check of C++ and Python at release 0.4.0.

**How it shows.** The initialiser of a static with unused bytes can end the program, if a plain section first reaches it.

**Cause.** `check_write_for_good` takes any copied word that leads into a block of the try for a kept pointer.

**Why it is open.** No fix has been tried yet. One to try: judge only the words that the type says are pointers.
