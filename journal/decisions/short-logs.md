# Short logs on a shared disk, and segments that came and went

**The problem.** BOX made 82,000 sections a second in memory and 37,000 to 51,000 on the disk. [We knew](timeline.md#the-tail-is-the-disk) that this virtual disk slows down once the files that are overwritten pass some size.
Logs of twice the data were still beyond it. The aim was small files with no more bytes written. **We got the first, and write a fifth more.**

Runs are on virtual machines of 32 Zen 3 cores, without a profile unless stated. Each host ran one table. Rates are thousands of sections a second, and every run verified its data.
The switches are in [wake-switches.patch](../trials/wake-switches.patch), for `996d199c`.

## The limit
Runs of 24 s on a quiet host, in mixed order.

| the log's limit, in % of the data | rate | p99, ms | KB a section | files, GiB |
|---|---|---|---|---|
| 80 | 56.7; 59.5 | 34; 27 | 25.0 | 6.5 |
| 100 | 63.6; 59.7 | 23; 24 | 23.2 | 7.1 |
| 120 | 68.4; 66.4 | 18; 18 | 22.0 | 7.8 |
| 135 | 59.8; 52.5 | 22; 29 | 21.1 | 8.2 |
| *another host, one run each:* 120; 150; 200 | 63.1; 50.8; 37.4 | 19; 30; 43 | 21.9; 20.5; 19.4 | 7.7; 8.4; 9.5 |

On a third host, 130 made 40.3. So the edge is near 8 GiB, and a limit of 120 has no slack.

## Why shorter logs had dips
**We guessed that it was their extra bytes. It was mostly the keeper.** Checkpoints cannot quite keep up with so short a log, so it overshoots in each cycle.
The keeper deleted whatever was over the limit as soon as it was free, and made new segments a moment later. Each deletion is a discard, and each new block is slow to write.

| runs of 16 s | discarded, MB/s | files, GiB | rate, on a quiet host | p99, ms | rate, with 2 to 4 cores stolen |
|---|---|---|---|---|---|
| 100 | 250 | 7.2 | 57.6 | 27 | 47.4 |
| 100, and up to 40% more is kept | 17 | 7.5 | **64.3** | 19 | 48.1 |
| 80, and up to 60% more | 23 | 6.8 | | | 51.2 |
| 120 | 28 | 7.7 | | | 47.6 |

With `--whole-pages` the log overshoots further, and keeping 40% more took the files past the edge: 4.0 against 5.4.

## The first rule, since replaced
Neighbours' logs and data together get 7.25 GiB. The limit is four fifths of what that leaves for a log, and the last fifth is kept as spares once it has been needed. On BOX the limit is about the size of the data.
If the limit would be under 0.7 times the data, the files cannot fit anyway, and the log keeps twice the data. A node with a disk of its own is unchanged, and so is `--log-limit`.

**The size is that of the disks that we measured.** A disk without such a cache only pays: a section writes 23.2 KB in place of 19.0.
With writes capped at 600 MB/s, the old limit made 30.2, which is the cap. The new one can make 26 at most. Its one run there made 16.7, while the host took eight cores. `--log-limit` brings the old length back.
We found no signal by which a node could tell the two kinds apart, since a full cache and a narrow disk both show as slow flushes, and their cures are opposite.

## Against `3d4daf35`
With a profile, and with the changes of [wake-ups](wake-ups.md), in turn on one quiet host. Cells are the rate, and the p99 in ms.

| | `3d4daf35` | now | ratio | the aim |
|---|---|---|---|---|
| on the disk, a minute | 46.4; 37 | 74.9; 17 | 1.61 | 1.7 |
| on the disk, 20 s | 40.2; 40 and 51.2; 42 | 76.9; 16 and 74.6; 17 | 1.66 | 1.7 |
| in memory, 5 s | 79.2, 82.2 and 82.4; 14 | 96.4, 94.5 and 96.4; 12 | 1.17 | 1.3 |
| `--whole-pages`, 14 s | 3.4; 420 | 6.9; 420 | 2.0 | 2 |
| `--zipf 0.5`, 14 s | 41.8; 44 | 68.1; 22 | 1.63 | 1.5 |
| `--hot-homes`, 14 s | 40.5; 49 | 66.1; 29 | 1.63 | 1.5 |

The last three rows are on the disk, and are one run each. The ratios on the disk owe most to the edge, and will be smaller on a disk that has none.

A faulty run of 185 s, without a profile and on another host, verified. It made 51.9, with a p99 of 30 ms and a slowest section of 0.57 s. We have no run without faults from that host.

## Not taken
| | |
|---|---|
| Checkpoints in writes of 1 MiB | 1 to 4% slower, in each of eight runs. |
| Never cutting a reused checkpoint to length | No gain. It discards next to nothing. |
| Checkpoints at 1.15 times the log's rate, not 0.9 | 51.3 and 59.5 against 50.0 and 53.3, for 1 KB more. That is within the noise. |
| A short time slice for the log's thread; keeping it on, or off, the disk's core | Within errors of 3%. |
| Checkpoints of changed lines, between the log and whole ones | On paper. In the same room they write as much: what they save on hot records, they spend on writing the cold ones twice. |
| Shorter prepares and decisions in the log | On paper. About 6% of the bytes, for a new format. |

What limits BOX now is the disk's one queue. A flush takes 2 ms, in five or six requests that each wait behind the other logs and the checkpoints.

## The rule now: the length follows the disk
The first rule was fitted to one disk, and cost a narrow one a fifth of its rate. [length.rs](../../crates/io/storage/src/length.rs) knows no size. A log is as long as the data while the disk keeps up, and grows towards four times where commits wait for bytes.
**It does not make small files cheap.** On a quick disk a section still writes 22.7 KB, against 19.2 for `3d4daf35`. And its thresholds, 4 ms and 200 MiB a second, were chosen with these two disks in view.

One quiet host, no profile, one run each. The narrow disk is [a queue in front of a tmpfs](../trials/narrow-disk.c), at 600 MB/s. Cells are the rate, the p99 in ms, and the files in GiB.

| | `3d4daf35` | now | ratio |
|---|---|---|---|
| on the disk; 16 s and 40 s | 42.0; 39; 9.6 | 68.5; 17; 7.7 | 1.63 |
| on the narrow disk; 16 s and 28 s | 33.6; 42; 9.6 | 37.1; 37; 12.6 | 1.10 |
| in memory, three runs of 4 s | 70.4, 79.2, 77.6 | 74.7, 76.2, 76.8 | 0.98 |
| `--whole-pages` on the disk, 12 s | 3.3, on another host | 7.5; 209; 7.9 | |

The first rule could make 26 on the narrow disk. On the real one, on another host, it made 65.5 against 41.9.

**The first version of this rule fell into a trap.** It lengthened the log whenever flushes were slow, and its short log was a tenth longer. In one run the rate fell from 56 to 21 after 4 s and stayed there, and `--whole-pages` made 4.5.
We did not find what began that slow spell. But a longer log keeps files beyond the cache, so the rule now remembers the disk's best speed, and leaves alone a node that writes much. [The switches](../trials/log-switches.patch), for `366d7bf9`, have that first version.
The way back from a cache that was outgrown has only unit tests.

### Writing less in the same room, on paper
A section logs 11.2 KB for 8.8 of payload. Padding and end records add under 0.5, so they are not worth a change. Checkpoints write 1.08 times the log over its length.

| design | KB a section, in about 8 GiB | why not |
|---|---|---|
| as it is, with a limit of 130 (measured) | 21.4 | |
| Differences for times and orders in prepares and decisions | 20.4 | A new format for 5%. |
| Checkpoints of changed lines, 13 between two whole ones | 18.9 | The gain needs skewed writes. Cold pages and salvage would need several files. |
| A log for each group: on average half of a shared log is dead | 18 | Six writes for each flush, and a new repair. |
| Neighbours take turns to checkpoint all their groups | 18 | They would have to pass segments to each other, and each burst slows a node that most sections need. |
| Cleaning the log, with no checkpoints | 16.4 | Replay, repair and cold pages all rest on a checkpoint as of one entry. It is the one to build. |
