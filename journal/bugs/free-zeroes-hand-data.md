---
status: open
kind: wrong
summary: Data that was placed by hand on the same page as a small block is zeroed once the page's last block has been freed.
workaround: Reserve such memory with `alloc_at`, or keep it on pages that the heap does not use.
tests: [`data_that_was_placed_by_hand_outlasts_a_block_on_its_page`](../../crates/holdfast/tests/sections/freeing.rs)
---
# free-zeroes-hand-data: reclaiming a page takes the data that no block held (open)

**Found by.** A model, in its check of the nodes' memory at release 0.4.0.

**Cause.** A free of a small block changes only the heap's entries, and its home zeroes the page once none is left there. Data that was written after that free keeps the page, but earlier data does not.

**Why it is open.** A home sees the same bytes and the same entries whether a word is a freed block's or was placed by hand. Three ways to tell them apart were weighed, and none was built.

| option | why not |
|---|---|
| A free writes zeros over its block, and a home drops only pages that are all zero | Each free would conflict with readers of the neighbours on its lines, and count its whole length toward the 60 MiB of a try. Pages that a program of 0.4.0 has freed would stay for good. |
| A home zeroes the granules whose entries a free has cleared | Those are writes that the try has neither locked nor announced, so caches and snapshots would need rules for them. |
| Each page remembers which granules blocks have had | That is 32 bytes for every page, in memory, checkpoints and backups, and unknown for all existing data. |

The allocator does not know of such data either, so the next small block may land on it at any time. The checking mode refuses to write it while a block is there.
