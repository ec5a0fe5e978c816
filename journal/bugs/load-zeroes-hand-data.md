---
status: open
kind: wrong
summary: A load zeroes data that was placed by hand in free memory near its blocks, up to 1 MiB away or more, even if it is dropped. An ordinary allocation zeroes only its own block.
workaround: Reserve such memory with `alloc_at`, or allocate it.
tests: [`load-zeroes-hand-data`](../../testing/cases/cases/load-zeroes-hand-data.py)
---
# load-zeroes-hand-data: a load zeroes its whole arena (open)

**Found by.** A model, in its check of Holdfast as a solver team would use it at release 0.4.0.

**How it shows.** A load zeroes data that was placed by hand in free memory near its blocks, up to 1 MiB away or more, even if it is dropped. An ordinary allocation zeroes only its own block.

**Cause.** A load reserves an arena by an ordinary allocation, and that zeroes it.

**Why it is open.** No fix has been tried yet.
