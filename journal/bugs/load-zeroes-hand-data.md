---
status: fixed
---
# load-zeroes-hand-data: a load zeroed data that was placed by hand in free memory

**How it showed.** Words were written by hand in the first 16 MiB of an empty heap. A load of 32 bytes then zeroed those of the first MiB, even if it was dropped. An ordinary allocation zeroes only its own block.

**Found by.** A model, in its check of Holdfast as a solver team would use it at release 0.4.0.

**Cause.** A load reserved an arena by an ordinary allocation, which zeroes it, and the sweep zeroed it again.

**Fix.** A reservation only sets the marks. Just before its chunks, the load zeroes the pages that its blocks have had, and notes in its record how far those reach. The sweep zeroes no more than that. Beyond them the load reads and writes as any section does.

Two things followed. The load saves no zeros after a run's last entry, since a home takes zeros there for a free, and would reclaim the page. And a home now keeps its note of a freed page that a mark covers, since an arena may give that page back as it was.
[The model of reclaiming](../../testing/model/src/reclaim.rs) has the new steps.

The record says in a spare word of its owner that it has those notes. So records of earlier releases are swept whole, and a program of 0.4.0 sweeps a new one whole too.

**Test.** `a_load_changes_only_the_pages_that_its_blocks_have_had`, in [loads.rs](../../crates/holdfast/tests/sections/loads.rs).

**Cost.** A record lists 1,272 arenas, where it listed 2,036. A load still takes whole pages, and one that loses after its chunks has zeroed those of its blocks.

**A regression: load-keeps-earlier-write.** A model that tested this fix had a load write by hand beyond its blocks, and then allocate a block there. The write went to the try, which is enacted after the chunks, and so landed on top of the block.
A load's blocks now stop short of any page of the arena that its try has read or written. If the write came even before the arena, the load is refused at its commit.
The tests are `a_loads_block_holds_nothing_that_the_load_wrote_by_hand_before` and `a_load_is_refused_if_an_arena_comes_to_lie_under_what_it_has_written`.
