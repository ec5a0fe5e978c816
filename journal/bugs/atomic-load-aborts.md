---
status: open
kind: crashes
summary: A plain section that loads a `std::atomic` in the space, or passes a string there to `strcasecmp`, ends the program. It should throw `Invalid`.
workaround: Use ordinary fields in the space, and copy such a string first.
tests: [`atomic-load-aborts`](../../testing/cases/cases/atomic-load-aborts.py)
---
# atomic-load-aborts: an atomic load from the space is not refused (open)

**Found by.** A model, in its check of C++ and Python at release 0.4.0.

**How it shows.** A plain section that loads a `std::atomic` in the space, or passes a string there to `strcasecmp`, ends the program. It should throw `Invalid`.

**Cause.** The hooks before an atomic load and before an unseen read do not ask whether the address is shared.

**Why it is open.** No fix has been tried yet. One to try: refuse a shared address in both.
