# many-frees-are-slow: in a retry, frees of blocks that lie apart each wait for a round trip (open)

**How it shows.** A section that frees 80,000 blocks [took 7.2 s](bug-wide-try-stalls-node.md#many-frees) on a crowded machine. Nobody else waits for it.

**Found by.** `holdfast chaos --faults large-free`, on real processes.

**Cause.** A free reads the block's entry in the heap's books before it returns, since it must refuse an address that is no block. Where that entry is not cached, it takes a round trip.

**Why it is open.** Blocks in one run of 64 KiB now [share a round trip](bug-many-frees.md), unless the section has lost twice. A first try that frees in two runs of the same 4 MiB prefetches all their entries, for a limited time. A retry does not, since its prefetch would claim the neighbours' entries, and hold up their allocations. To check later would move the error of a double free to another call. In Rust, `prefetch_for` fetches the entries of many frees at once.

**Test.** `cache::many_frees_share_their_round_trips` counts the round trips of 200 frees in a process without a cache. It demands one for four, which would fit 80,000 into 2 s on a quick network. `so_do_the_many_frees_of_a_retry` demands the same of a second try, and is expected to fail.
