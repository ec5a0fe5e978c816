---
status: open
kind: crashes
summary: `destroy` of a map or a queue is `Invalid` if over about 480 MiB of its blocks lie among other live blocks, or if it has several GiB. Nothing is lost.
workaround: Take most of its entries out first, in several sections.
tests: [`scattered-map-stays`](../../testing/cases/cases/scattered-map-stays.py)
---
# scattered-map-stays: one try cannot free a large collection that lies among other blocks (open)

**Found by.** A model, as it fixed [large-map-stays](large-map-stays.md).

**Cause.** `destroy` is one try. Where another block shares a page of the heap's entries, the try must write zeros for an eighth of what it frees, and it may write 60 MiB. Its buffer and its read set bound it in any case.

**Why it is open.** Dropping whole pages of entries was built, and cures only a collection that fills stretches of 32 KiB. The general cure is to spoil the root in the program's try, and let the sweeper free the rest.
That takes a stored list of such work. And a lookup in an ordered map reads only its leaf, so a stale handle's insert would be confirmed and then swept away, unless every lookup read the root too. That was not built.
