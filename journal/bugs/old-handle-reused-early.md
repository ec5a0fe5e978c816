---
status: open
kind: wrong
summary: The handle of a collection that release 0.3 or earlier made and destroyed overwrites a block of the same start and size, and in a read-only section reads any block that took all its memory, if that was allocated before the cluster reached level 3. It lasts until that block is freed, also across a restore. Later collections never have this.
workaround: Drop each copy of a handle when you destroy its collection.
tests: [`a_handle_whose_memory_was_allocated_again_before_the_upgrade_is_refused_after_it`](../../testing/stored/tests/samples.rs)
---
# old-handle-reused-early: a stale handle of level 2 passes in a block of level 2

**Found by.** A model reading [serials](../decisions/serials.md), and then on a cluster of release 0.3.0.

**Cause.** An old handle has no serial. It passes if one block that was allocated below level 3 holds its first allocation, or if a first block there has the serial that all old collections share.

**Why no migration ends it.** Destroy an array at level 2 and create one of the same size: the two handles have the same 32 bytes. A migration that rewrote stored handles would give both the same serial.
Only the program knows which of its copies is stale. Refusing all old handles would end it, but then stored data would not open.

**What was narrowed.** A section that may write now demands a block with the collection's own start and length, or the page to which C++ lengthens a small array to align it. So a stale handle no longer writes to, or frees, a block of another size.
The test is `a_stale_handle_neither_writes_nor_frees_a_larger_block_from_before_the_upgrade`. One shard's handle does not know its queue's extent, and is checked as before.

**Why a read-only section still takes a larger block.** A salvage merges blocks that overlap, and leaves no sign of that. So the heap is the same for a live collection that was merged as for a stale one under a larger successor.
Refusing both would lock the first one's data away. Its cost now is that it must be copied into a new collection before it can be changed.
