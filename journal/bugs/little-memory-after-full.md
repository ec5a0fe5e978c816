---
status: fixed
---
# little-memory-after-full: a node with 256 MiB and little data exited in chaos's `long-doubt`

**How it showed.** `long-doubt` starts each node again with a limit of 256 MiB on its data segment. Each holds about 35 MiB then. One of them exited, at its start or some seconds later:
"with the data in its directory it needs up to 398 MiB, and the system has refused it more". Chaos then stopped. No answer was wrong.

It showed at `0613cb58` in two plain runs of two, and in `holdfast chaos --seed 1770161 --faults full-memory,crowded-disks,long-doubt`. The three nodes named 398, 321 and 208 MiB.

**Found by.** A plain run of `holdfast chaos`, once [large frees](many-frees.md) no longer stopped it before that fault.

**Cause.** There were two, and both are older than the last run that passed.

1. *Checkpoints kept what was freed.* A home that has halved was checkpointed only if it had freed an eighth of the budget, 32 MiB, by itself. `crowded-disks` filled and freed 286 MiB in our run, which is less than that for each home.
   So a node kept six checkpoints of 23 to 35 MB, and its start loaded them all. It named 415 MiB. A run that filled 383 MiB was past the threshold, and passed.
   The node would have started within its *old* limit. But nothing that the operator could do let it start within a lower one, and the waste grew with the number of homes.
2. *The allocator's slack.* mimalloc gives each thread 4 MiB for every size class between 84 and 512 KiB. Batches, entries and chunks come in all those sizes, on several threads. A limit on the data segment counts all of it, and huge pages make much of it resident.
   With 1 MiB of data and sections of random sizes, nodes came to 178 MiB, 90 of them resident. Under a limit of 166 MiB two of three exited, and said that they needed 163.
   We take this for the node that named 208 MiB. Our runs of `long-doubt` were on a busy machine, and came only to 190.

**Fix.** The threshold is for all the homes that have halved, together. And mimalloc is built without those pages, in `.cargo/config.toml`. The same sections then take 147 MiB, 31 of them resident, and 128 of them the allocator's first reservation.

**Test.** `starts::a_node_whose_homes_have_each_freed_a_little_starts_in_the_memory_for_what_is_left`, in the simulator's `bounds`, and `the_allocator_reserves_little_beside_large_blocks_of_many_sizes`, in `commands/memory.rs`. Each fails without its fix.

**Cost.** More checkpoints after frees that are spread over many homes, each smaller than what its home has freed. A build that does not read `.cargo/config.toml`, as by `cargo install --git`, [avoids the slack in a slower way](installed-node-exceeds-limit.md).
The allocator's flag cost no speed that showed, in three short runs each of `holdfast bench rewrite` on six nodes: 32,300 to 33,100 sections a second without it, and 32,900 to 34,600 with it. With `--whole-pages` it was 3,570 to 4,570, and 4,020 to 4,310.

**Afterwards.** No node has exited since, in four runs of `long-doubt` with up to a million commits, and none passed 172 MiB. The command above passed on cores of its own, and so did the four faults that follow `long-doubt`.
On a busier machine it missed the 2 s in `full-memory`, with a section of 7.6 s, while a node took its copies. That node had been away for so long that its replicas were rebuilt, and then moved back. The miss was not traced.
