# A home's state, rewritten to a budget

**The problem.** On BOX the nodes' loops took 149 us a section, and their helpers 42 more. About 50 of those went to pages, versions and their checksums.
A write of 256 bytes hashed its KiB three times, found its page through a hash table's control bytes, and kept its lines' times in a further allocation.
The budget for applying a section on all three replicas was 20 us. **It was missed:** about 35 are left, 14 on the loops and 21 on the helpers.

Rates are thousands of sections a second, and CPU is microseconds a section, from a quiet machine of 32 cores. Versions ran in turn, and only rows of one sitting
can be compared. Every run verified its data. "Four cores" are part of a busy machine, where only shares of a profile mean anything.

## Each change by itself
| sitting | change | rates | CPU |
|---|---|---|---|
| 1 | before (`5e68c51b`) | 42.7, 46.7, 44.3 | 384, 366, 375 |
| 1 | labels, and a map that can be fetched ahead (`b6c3d415`) | 50.3, 49.1, 48.1 | 330, 338, 348 |
| 1 | a follower's prepares stay in their entry (`664871a9`) | 51.3, 49.1, 44.6 | 328, 339, 362 |
| 1 | no helper threads (`3b2102ff`), **undone** | 43.9, 40.4, 40.2 | 340, 360, 366 |
| 2, runs of 3 s | before (`d2d6bd0f`) | 57.2, 58.9, 59.9 | 303, 293, 286 |
| 2 | helpers check the entries that they apply (`7811a4d3`) | 58.1, 58.0, 59.6 | 299, 294, 290 |
| 2 | an index without gaps, roomy locks and more prefetching, together (`21fc381f`) | 58.5, 63.4, 58.9 | 297, 277, 293 |
| 2 | that, with the allocator giving back small pages as it used to | 56.2, 61.6, 60.5 | 308, 283, 287 |

So only the first change and the helpers show in the rate. The rest is within the noise. A later change, which keeps a page's only lock in its entry, was not timed.

`--whole-pages` ran only on four cores, with the directories in memory, and with the rest of the new path. It made 2.21, 2.07 and 1.94, in turn with 1.57, 1.89 and 1.74 for `94057aa9`.
A node peaked at 660 to 664 MiB instead of 590.

## Labels
Every 256 bytes have a *label* of 32: their checksum and their four lines' times. A write of whole parts hashes only its new bytes, and the old version inherits the stored checksum.

- **A time of seven bytes.** The yardstick has 16 bytes for each line, a quarter of the data. The sizing rule leaves 0.3, of which the log in memory may take 0.125.
  A time without its highest byte, read as the latest that is not after the page's, is never too early, and is exact within 2^40 stamps. That makes labels an eighth of the data,
  which is what the times alone took. But pages that are only ever written whole now pay it too. A BOX node with 512 MiB of data peaks at 650 to 660 MiB, and did at 630 to 637 in the same short run.
- **The hash.** For 256 bytes, XXH3 took 23 ns, `twox-hash` 20, `crc32fast` 22 and `crc-fast` 18. XXH3 of the two halves takes 12, and needs no special instruction.
- **Where labels lie.** A write touches three places: the record, the label and the bytes. In a loop of its own, on four cores, that took 55 to 77 ns with prefetching and 136 to 208 without.
  Labels beside the bytes took 69 to 86, beside the record 78 to 94, and the yardstick's one place 44 to 66. So they stay apart, and a page stays one allocation of 4 KiB, which the allocator packs without waste.
- **Stores that bypass the cache** for old versions took 100 to 130 ns there, since the next atomic instruction waits for them.

## Finding a record
A plain array or a radix tree wastes kilobytes for each page of a sparse space. `PageMap` computes an entry's place from its key, so it can be prefetched without a load.
We assumed that multiplying by the golden ratio spreads a home's pages well. **It did not:** they come in runs of 16, and a search took 2.2 probes with 12 homes and 5.4 with three.
Counting a home's pages without gaps first makes that 1.0.

Locks are not in the labels. They are needed for pages that have no bytes, they carry proposals, and only a leader has any. They are in a small `PageMap` that is a quarter full at most.

## The helpers stay
The yardstick lost 11% with helper threads, so we deleted ours, and lost 16%. There a follower's work is a few microseconds. Ours is 21, and the loops limit the rate while most cores idle.
On four cores we saw no difference. The version without them is `3b2102ff`.

An entry was checked when it joined a follower's backlog, and not when it left. It is now checked by the thread that applies it, which closes that gap.

## The allocator
mimalloc gave free memory back in small pieces, which broke up the huge pages of the busiest part of the heap: 130 to 150 MiB of a node's 640 were on small pages. It now gives back only whole huge pages,
which leaves 35, and costs about 10 MiB. On four cores the loops took 158 us instead of 171, in one run each. On 32 it made no difference that showed.

## What is left
On the helpers: copies 3.1, waiting for prefetches 4.0, checksums of entries and prepares 2.1, and of lines 1.1, decoding 2.0, the write itself 2.1, outcomes 1.4, and the prepared tries' map 1.1.
A follower sums a prepare twice. Logging its checksum would save one of those, at the price of a new format. Tries that are prepared and decided in one batch need not enter the map, as before `664871a9`;
that was a second path, and its loss did not show.
