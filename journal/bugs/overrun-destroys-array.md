---
status: open
kind: crashes
summary: The checking mode lets a write just past an `Array`'s end through, and the array then counts as destroyed.
workaround: Use the array's own `set` and `write`.
tests: [`overrun-destroys-array`](../../testing/cases/cases/overrun-destroys-array.py)
---
# overrun-destroys-array: the checking mode does not guard an array's seal (open)

**Found by.** A model, in its check of the library and its client at release 0.4.0.

**How it shows.** The checking mode lets a write just past an `Array`'s end through, and the array then counts as destroyed.

**Cause.** The seal is a part of the array's block, so the check sees no edge.

**Why it is open.** No fix has been tried yet. One to try: refuse a write to the seal's line.
