---
status: fixed
---
# freed-memory-kept: a node with cold pages took over twice its memory limit

**How it showed.** Nodes were 130 to 160 MiB over `--memory-limit` in each run of [cold-pages](../decisions/cold-pages.md). A cgroup would have killed them.

**Cause.** It was the allocator's. mimalloc keeps freed memory for a second, and [this build](little-memory-after-full.md) gives back only whole huge pages. A node that evicts, reads in and folds frees hundreds of MiB a second, in blocks of all sizes.
These are the peaks of anonymous memory in three nodes with a limit of 96 MiB, a budget of 32 and 150 MiB of data, under mixed load. Each row is one run of an unoptimised build, on a crowded machine.

| the allocator | peak, MiB |
|---|---|
| as it was | 158 to 233 |
| no huge pages | 143 to 148 |
| no delay | 107 to 118 |
| no huge pages, and a delay of 10 ms | 96 to 99 |
| neither, from the start | 86 to 90 |
| neither, from three quarters of the limit | 108 to 112 |

**Fix.** A thread watches the resident size. Once less is left of the limit than a quarter, or than 128 MiB, the process gives up huge pages and the delay, for good. A node that stays below that is as fast as before.

**What is left.** The last row shows that about 20 MiB stay from before the change, which is why it comes at least 128 MiB early. The [caps that are no parts of the budget](caps-exceed-budget.md) can still take a node past its limit.
No limit of gigabytes was tried, and no real cgroup.

**Test.** `nodes_with_cold_pages_stay_within_their_limit`, in `commands/cold.rs`. Under its limit of 112 MiB a node took 142 before, and takes 82.

**Cost.** More system calls, page faults and misses of the TLB, on a node that is near its limit. That was not measured on a quiet machine.
