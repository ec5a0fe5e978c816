---
status: fixed
---
# empty-write-drops-arena: empty writes in a load used up the space

**Found by.** A model, which tested the fixes of loads. `3f081724` had made it, and no release has it.

**How it showed.** A load wrote no bytes at the end of each block of 4 KiB, and got `HF_NO_SPACE` after 23 blocks in an empty space of 1 GiB.

**Cause.** An access beyond the pages that blocks have had gives up the rest of its arena, and did so whatever its length. Each next arena is half of all that is reserved.

**The fix.** An empty access to an arena does nothing. A read of real bytes outside the load's blocks still gives up the rest of the arena.

**Test.** [empty-write-drops-arena](../../testing/cases/cases/empty-write-drops-arena.py).

**Cost.** One comparison for each access in a load.
