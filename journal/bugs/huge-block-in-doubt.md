---
status: open
kind: crashes
summary: If a try that allocates or frees a block of 16 MiB for each home, or more, is in doubt when a home is lost, a space of up to 1 GiB for each home can allocate nothing until that home is back. In a larger one, small blocks can wait likewise if that block lies near its end. The message names a healthy home.
workaround: Allocate such blocks at the start, or make the space much larger than its data.
tests: [`a_small_space_has_room_beside_a_huge_block_in_doubt`](../../crates/holdfast/src/heap/tests/doubt.rs)
---
# huge-block-in-doubt: a huge block in doubt stops other allocations

**Open** in a space of up to 1 GiB for each home. Fixed in larger ones.

**How it shows.** A try that allocates or frees a block of 16 MiB for each home, or more, is in doubt when a home is lost. In a space of up to 1 GiB for each home, no block of any size can then be allocated.
Each gets `HF_UNAVAILABLE`, which names a healthy home. Nothing is lost, and it ends when the home is back. In a larger space small blocks went on, but by reading each process needed 150 s to place one of 128 KiB.

**Found by.** A model, on real processes, while attacking the fix for [alloc-waits-behind-doubt](alloc-waits-behind-doubt.md).

**Cause.** Such a block covers a whole band, and so writes marks of level 1. One line of those speaks for 1 GiB of each home, and every block beneath it must read that line to know that its place is free.
A large block stepped past one district at a time, and there are 256 beneath the line.

**Fix, as far as it goes.** Each step is four times as long as the last, and shorter again if there is no room beyond it. So five waits of 0.6 s get past the line.

**Why the rest is open.** In a small space there is nothing beyond that line. Locks are by line, so each mark would need a line of its own, which changes how the books of every existing space are laid out.
We tried the converse: a block uses marks above level 0 only where it fills their whole line. The open test then passes, but a terabyte moves 3.4 MB of books, where `a_terabyte_costs_kilobytes` allows 0.5.
Worse, a free works out a block's marks from its extent alone. Under the new rule it would leave the marks of every huge block that is stored today, and take bytes off counts that never had them. So would release 0.2.0 with the new blocks.
Each free and each load's arena would have to find out which rule its block has. That is a second form of the books for one rare pair of events, and was not built.
Small blocks take no such steps. In a larger space they begin at its far end, and by reading they wait likewise if the huge block lies there.

**Test.** In the heap's `doubt`, on plain memory: `a_large_block_gets_past_a_huge_one_in_doubt_in_a_few_waits`, and `its_growing_steps_do_not_miss_the_last_district`, which guards what the fix could have broken.
`a_small_space_has_room_beside_a_huge_block_in_doubt` is expected to fail.

**Cost.** In an outage, large blocks may leave more gaps unused below them.
