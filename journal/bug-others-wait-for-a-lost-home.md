# others-wait-for-a-lost-home: large allocations and named roots need a home that the program never named (open)

**How it shows.** While one home has no majority, allocating a large block ends with `HF_UNAVAILABLE`. So does looking up a root whose name lives at that home. Nothing is lost, and both work again when the home is back.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row O8.

**Cause.** Consecutive runs of 64 KiB lie on different homes, and the heap's books for a run lie with it. So a large block has pages and books at the lost home. A name lives at the one home that its hash picks.

**Why it is open.** A block that covers a run of every home cannot be shown to be free without the lost home's books, nor be used without its pages. A name could be kept at every home, but then setting one would need them all.
A block of only a few runs could be placed around the lost home. That was not tried. A try of over an eighth of a home's share of the disk also [waits](../docs/internals/room.md#limits) while tries in doubt hold that share, since their room cannot be given twice.

**Test.** `faults::a_large_block_is_allocated_while_a_home_is_lost`. It is expected to fail.
