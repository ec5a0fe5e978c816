---
status: open
kind: crashes
summary: While a home has no majority, no block can be allocated that is too long to fit between its runs of 64 KiB (over 704 KiB, if it is one of twelve), and the named roots that live there cannot be read. No load runs if the loads' own root is one of those.
workaround: Allocate such blocks, and look up roots, at the start.
tests: [`a_large_block_is_allocated_while_a_home_is_lost`](../../crates/holdfast/tests/sections/faults.rs)
---
# others-wait-for-a-lost-home: large allocations and named roots need a home that the program never named

**Fixed for blocks that fit between that home's runs. Open for longer ones, and for names.**

**How it shows.** While one home had no majority, allocating any block of over 64 KiB ended with `HF_UNAVAILABLE`, as did some sizes from 22 KiB up. So does looking up a root whose name lives at that home. Nothing is lost, and both work again when the home is back.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row O8.

**Cause.** Consecutive runs of 64 KiB lie on different homes, and the heap's books for a run lie with it. The search for a gap read the books of every home. A name lives at the one home that its hash picks.

**Fix, as far as it goes.** The search counts the runs of a home that does not answer as full, and the block queues at another home's turnstile. Taking a place reads and validates the same books as ever, so this only chooses where.
If it finds no room it waits for the lost home, and never says that the space is full without it. The books are laid out as before. With one home of twelve lost, blocks of up to 704 KiB go on, [also past an allocation in doubt](alloc-waits-behind-doubt.md).

**Why the rest is open.** A longer block has a run at the lost home wherever it lies. That run's small blocks are recorded only there, so it cannot be shown to be free, nor be zeroed or used.
To skip that check could give the same bytes to two blocks, which is worse than to wait. A name could be kept at every home, but then setting one would need them all. A try of over an eighth of a home's share of the disk also [waits](../../crates/core/replication/room.md#limits) while tries in doubt hold that share, since their room cannot be given twice.

**Test.** `faults::blocks_of_a_few_runs_go_round_a_lost_home`, on real nodes, killed and hung. On plain memory, `so_do_large_blocks_that_fit_between_its_runs` and `a_space_whose_last_room_is_at_a_home_that_is_down_is_not_called_full`.
The open part: `faults::a_large_block_is_allocated_while_a_home_is_lost`, whose block has runs at every home. It is expected to fail.

**Cost.** Blocks that are made during an outage, or a failover, leave gaps at that home, which only shorter blocks can fill. Each search also looks at a flag for every slot.
