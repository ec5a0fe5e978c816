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

**Not done.**

- Sparse pages are not held as patches over zeroes. A new page is warm until a fold has it.
- A leader that returns is not warmed before it gets its home back.
- [cut-checkpoint-unused](../bugs/cut-checkpoint-unused.md) stays open, since the checkpoint's format did not have to change. A page's later patches may lie in the part that was cut off, so a format alone would not do either.
  A way that needs none: a damaged peer's aid has the checksum of the very piece that it has lost, and any piece with that checksum would mend its file.
