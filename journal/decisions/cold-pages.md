# Cold pages are a checkpoint's images and their patches

**Problem.** Every replica held all its pages in memory, so a byte of data took 3.5. For 2 TB on 64 machines that is 112 to 131 GiB each, before the solver's own. Followers only write, and had two thirds of it.

**Choice.** A page can leave memory once the home's checkpoint has it. What has changed since stays, as patches. The usual checkpoint folds them in, so there is no new file and no new format on the disk.
[paging.md](../../crates/core/pages/paging.md) has the rules.

**Options not taken.** The first three were only estimated, from a prototype of one follower.

| option | why not |
|---|---|
| A page file with a buffer pool | Followers would do random I/O for each write, over 50 KB a section. Torn pages, and adds that a replay makes twice. |
| Sorted delta files, merged | New formats, and the salvage rewritten. It pays only far below a quarter of the data in memory. |
| One cold follower, and a warm one beside it | 2.5 bytes a byte. It needs a role that the group agrees on. With page-in at leaders no replica is special, and each node decides alone. |
| Folds and copies that merge images and patches by themselves | A second way to make a page's bytes, and a fold would drop the patches' times while readers need them. Instead every stream reads its pages in, and evicts them behind it. |
| A leader reads a page in before it votes on a write to it | Old versions would need no change, but blind writes would wait for the disk, and a successor has no such versions anyway. |
| A stream visits a page again after an add | It needs no new piece, but never ends under steady adds. |
| Offsets in the page's record | The record would grow from 32 to 80 bytes, also where all fits. A table beside it exists only once memory is short. |
| A digest only if its pages happen to be warm | The leader and one warm follower are a quorum, so a cold follower would never be compared. |
| A probe of the disk at each start | It would delay every start, for nodes that never need it. The node times ordinary reads through its own queue instead, which the simulator can slow down. |

**What failed.**

- A read of pages first failed as a whole if the disk refused any block. A start reads such a block as zeros, and takes it if the checksum holds, which it does for a page that is mostly zeros.
  So the node restarted, found nothing, and restarted again: 16 of 100 seeds of `--paging --rot`. Both now read through the same code.

**Checks.** The model holds the real store against a warm one, since an abstract one would have left out what is hard here: out-of-order adds, frees that only count as done, and old versions. It catches each of its four planted bugs.

**Measured.** `bench/tiers --data-mib 1536 --memory-budget 64MiB --log-limit 1GiB`: three nodes and 256 threads on four cores of a machine with a load of 80 to 100, one shared virtual disk, no link-time optimisation, runs of 12 or 15 s.
The first four rows ran in this order, on one build. The last two are single runs of a later one. Every run verified.

| limits, per byte | resident, per byte | cold, of 4,608 MiB | sections/s | p99, ms | slowest with a node killed, ms | back after, s |
|---|---|---|---|---|---|---|
| default | 3.61 | 0 | 5,890 | 83 | | |
| 1.35 | 1.62 | 3,538 | 3,500 | 150 | | |
| 1.35 | 1.66 | 3,605 | 4,440 | 129 | | |
| default | 3.62 | 0 | 6,110 | 91 | | |
| 1.65 | 1.91 | 3,132 | 4,990 | 123 | 307 | 9.0 |
| 1.0 | 1.26 | 3,946 | 3,240 | 165 | 435 | 7.6 |

The aim was 1.6 bytes at 80% of the rate, and no run had both. With the leaders nearly all warm, the rate was 83%. A node was 130 to 160 MiB over its limit in each run with one, which is 0.27 a byte here.
If that is a constant, as it was at 1 GiB, then it and the budget would shrink to 0.05 a byte at 12 GiB, and the row of 1.65 would take 1.57. That size was not run. The excess [was the allocator's](../bugs/freed-memory-kept.md).
The short log makes the warm runs write more checkpoints than by default, which flatters the ratio. Where all fits, old and new were not timed against each other.

The disk measured between 15,800 and 21,600 reads a second, since the threads that read were short of cores too. So one of two loads at the limit of 1.0 was refused. A limit of 0.8 is refused by the capacity.

## Cheaper folds, and 12 GiB
A profile of 1.2 GiB on four cores showed 308 µs of the nodes' CPU for a section, against 97 when warm. It went to the reads (72), to followers' patches and folds (67), and to the node's own thread (137, against 62).

| change | why | gain |
|---|---|---|
| A stream lays patches over the image, and leaves the page cold. Patches are merged only when they are large. Reads are not copied. | The option that was declined above. It needs no second way for adds and timed patches, whose pages are still warmed first. | 308 to 234 µs, together, and at a limit of 1.75 for 1.65. |
| A follower folds at a third of dirt, not a fifth. Leaders get the cache that followers do not use. | Folds wrote seven bytes for each. | 34 to 25 KB written for a section, at the same rate, with twice the data. |
| A leader is warmed only once. | It read pages in after each fold, only to evict them before the next. | Not measured by itself. |
| An eighth of the memory stays unused. | Nodes were [over their limit](../runs/large-data-on-16.md). | A guess that was half wrong: see below. |

These are single runs of `bench/tiers --threads 625 --no-kill`, with three nodes on a quiet machine of 32 cores and one virtual disk. At 12 GiB they had `--log-limit 6GiB`, and lasted 45 and 20 s. At 1.2 GiB they had `--memory-budget 32MiB`, and lasted 12 s. All verified.

| data | limits, per byte | resident, per byte | sections/s | p99, ms | read; written, KB a section | load, s |
|---|---|---|---|---|---|---|
| 12 GiB | default | 3.50 | 18,400 | 193 | 0; 25 | 114 |
| | 1.7 | 1.40, and 1.47 at the peak | 11,900, or 64% | 151 | 39; 39 | 170 |
| 1.2 GiB | default | 3.71 | 42,900 | 38 | 0; 20 | 5 |
| | 1.6 | 1.94 | 19,000, or 44% | 68 | 32; 24 | 10 |

**The aim of 1.6 bytes at 80% is still missed.** At 12 GiB there is room up to 1.6, which would keep the leaders nearly warm, but that was not run. There the disk, at about 450 MB/s, held the warm run back too.
At 1.2 GiB the leaders missed about twice in a section, and each read costs some 45 µs in this virtual machine.

What no count sees is about 200 MiB a node, and no fraction: at 12 GiB the nodes stayed 14% under their limit, and at 1.2 GiB they were **21% over it**. It is now [set aside as a constant](../bugs/small-node-exceeds-limit.md).
The allocator also seems to lose a sixteenth of all warm pages, since a warm byte takes up to 1.22 where the parts add up to 1.15.

**Not done.**

- Sparse pages are not held as patches over zeroes. A new page is warm until a fold has it, and then takes no more than any cold page.
- A node that has missed more than its leaders keep in memory needs copies before it votes. At 1.2 GiB, with a budget of 32 MiB, 2 s away under full load cost 13 s. A leader could read those entries from its disk.
- Where all fits, the builds with and without cold pages were not timed against each other. No page is evicted there, and below 70% of the memory no image is tracked.
