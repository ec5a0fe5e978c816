---
status: open
kind: slow
summary: A section that frees 80,000 scattered blocks can take seconds once it has lost eight times, or on a crowded machine. Nobody else waits.
workaround: Free a few thousand in each section.
tests: [`and_those_of_a_section_that_has_lost_very_often`](../../crates/holdfast/tests/sections/cache.rs)
---
# many-frees-are-slow: in a retry, frees of blocks that lie apart each waited for a round trip

**How it showed.** A section that frees 80,000 blocks [took 7.2 s](wide-try-stalls-node.md#many-frees) on a crowded machine. Nobody else waited for it.

**Found by.** `holdfast chaos --faults large-free`, on real processes.

**Cause.** A free reads the block's entry in the heap's books before it returns, since it must refuse an address that is no block. Where that entry is not cached, it takes a round trip.
A first try that frees in two runs of the same 4 MiB prefetches all their entries. A retry did not, since its prefetch would claim the neighbours' entries, and hold up their allocations.

**Fix.** That prefetch claims nothing, so retries make it too. It leaves out the runs in which the section has lost. After eight losses a section claims each entry by itself, as a long walk does, so that it still wins.

**Cost.** Such a retry can lose to a neighbour's allocation, where a claim would have made that one wait.

**Test.** `cache::so_do_the_many_frees_of_a_retry` counts the round trips of 200 frees, in a second and a fifth try. It demands one for four, which would fit 80,000 into 2 s on a quick network.

**What is open.** A section that has lost eight times is as slow as before: `and_those_of_a_section_that_has_lost_very_often` is expected to fail. So is a try that has once waited 0.6 s for a prefetch, since it makes no more.
That failed the passing tests in 3 of 63 runs on a machine with eight times more work than cores.
