---
status: open
kind: crashes
summary: A read-only prefetch of many scattered words takes a page for each, and can end a program that has a memory limit. 3 MB take 1.7 GB.
workaround: Prefetch in parts, or in a writing section.
tests: [`read-only-prefetch-aborts`](../../testing/cases/cases/read-only-prefetch-aborts.py)
---
# read-only-prefetch-aborts: a read-only prefetch is counted by its bytes (open)

**Found by.** A model, in its check of the library and its client at release 0.4.0.

**How it shows.** A read-only prefetch of many scattered words takes a page for each, and can end a program that has a memory limit. 3 MB take 1.7 GB.

**Cause.** The try holds a whole page for each range, but asks its memory limit only about the bytes.

**Why it is open.** No fix has been tried yet. One to try: count a page for each range.
