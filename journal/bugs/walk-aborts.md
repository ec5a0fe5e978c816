---
status: open
kind: crashes
summary: Walking, emptying or destroying a large collection ends a program that is near its memory limit. It should be refused.
workaround: Use `scan` or `pop_many` with small counts.
tests: [`walk-aborts`](../../testing/cases/cases/walk-aborts.py)
---
# walk-aborts: walks grow their vectors unchecked (open)

**Found by.** A model, in its check of the library and its client at release 0.4.0.

**How it shows.** Walking, emptying or destroying a large collection ends a program that is near its memory limit. It should be refused.

**Cause.** The results grow as ordinary vectors, and `destroy` gathers entries that it does not need.

**Why it is open.** No fix has been tried yet. One to try: reserve with a check.
