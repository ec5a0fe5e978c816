---
status: open
kind: crashes
summary: The checking mode does not refuse a write past a block's end in a load.
workaround: Check the same code in an ordinary section.
tests: [`checks-skip-loads`](../../testing/cases/cases/checks-skip-loads.py)
---
# checks-skip-loads: the checking mode passes all of an arena (open)

**Found by.** A model, in its check of the library and its client at release 0.4.0.

**How it shows.** The checking mode does not refuse a write past a block's end in a load.

**Cause.** A granule without an entry passes if a mark covers it, and marks cover the whole arena.

**Why it is open.** No fix has been tried yet. One to try: refuse a write to an arena that is in none of the try's blocks.
