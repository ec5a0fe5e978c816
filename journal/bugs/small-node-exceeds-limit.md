---
status: open
kind: crashes
summary: Under full load, a node with cold pages and a `--memory-limit` of some hundred MiB or less can exceed it. A cgroup of that size kills it, and it starts again.
workaround: Set `--memory-limit` 150 MiB below the hard limit.
tests: [`nodes_with_cold_pages_stay_within_their_limit_under_many_threads`](../../crates/cli/tests/commands/cold.rs)
---
# small-node-exceeds-limit: small nodes with cold pages exceed their memory limit (open)

**How it showed.** On 32 cores, nodes with a limit of 654 MiB [were 21% over it](../decisions/cold-pages.md#cheaper-folds-and-12-gib). About 200 MiB a node were in no count, at any size of the data.

**Cause.** Not traced. It grows with the load: on four crowded cores the same run stayed 6% under the limit.

**Fix, as far as it goes.** The cache left an eighth of the memory for data unused. It now leaves 256 MiB if that is more, but never over three eighths. At 654 MiB that is 155 MiB more, against an excess of 140.
**That run was not repeated.** These are the peaks of anonymous memory in single runs of `bench rewrite --threads 625`, with three nodes on four crowded cores. The later build had debug assertions.

| limit; budget; data, MiB | before | after |
|---|---|---|
| 160; 32; 300 | 156 | 138 |
| 96; 16; 128 | 103 | 93 and 99 |

The program's own pages add 16 MiB, which the kernel can drop.

**Why the rest is open.** A smaller cache does not help once the pinned pages and the constant exceed the limit together.

**Cost.** A node with cold pages and under 2 GiB for data caches less, and so reads more. That was not timed. Where all fits, nothing has changed.
