---
status: fixed
---
# many-roots-swell-restore: a restore took 3.5 KB of memory for each named root

**Found by** a model that tested the backups of 0.4.0 with data of unusual shapes.

**How it showed.** A restore of 200,000 roots took 715 MB, from a file of 16 MB.

**Cause.** The pages of all roots were built before the first write, and then copied into sections. Each holds only a few roots.

**Fix.** A name's pages all belong to one slot, of which each home has 32. So they are built one slot at a time, and sent as they gather. The list of roots is still in memory, and so are one slot's pages.

| roots, into three homes | before | after |
|---|---|---|
| 200,000 | 674 MiB, 4.3 s | 324 MiB, 3.4 s |
| 400,000 | 1,309 MiB, 6.1 s | 358 MiB, 6.1 s |

That is one run each, on busy cores. 50,000 roots take 258 MiB, probably for the sections under way, whose number is bounded.

**Cost.** The pages are built twice, since a restore must refuse too many roots before it writes.

**Test.** `a_scribe_writes_the_roots_a_few_pages_at_a_time_and_each_page_once`. No test measures the command's memory, since setting enough roots takes half a minute.
