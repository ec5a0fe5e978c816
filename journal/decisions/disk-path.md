# The disk on the main job's path

The yardstick gained 11% from io_uring and 17% from huge buffers, where the disk was its limit. A section wrote 17.6 KB, and the goal is 14.

## The disk is one serial server
`examples/flushes.rs` runs six logs on BOX's disk. Microseconds for a frame and its end record, three runs in turn; the first met a busy host:

| | 2 KiB | 256 KiB |
|---|---|---|
| as it was | 978, 727, 674 | 1,709, 1,413, 1,153 |
| **huge pages** | 988, 812, 710 | 1,762, 1,185, 1,085 |
| those, and two linked `RWF_DSYNC` writes by io_uring | 817, 680, 622 | 1,353, 1,205, 1,149 |
| those, and the log's thread on the [interrupt core](interrupt-core.md) | 828, 809, 850 | 1,339, 1,374, 1,209 |

So a frame costs the disk about 115 µs and 0.3 µs for each KB, and the six logs queue for it. Small frames get no huge page, so the first two rows of that column show the noise, which is as large as the gain in the other.

**io_uring is not taken.** On a quiet host it saved 8 to 16% of a small flush, and nothing of a large one. The disk is not the limit yet: with its directories in memory the main job made 64,700 a second, with io_uring 63,500, and without
57,700 to 63,100, one run each. It would also need a second path where it is forbidden, and `RWF_DSYNC` cannot tell a write that found no room from a flush that failed, which is final.
[The trial](../trials/io-uring.patch) submits from the log's thread. Submitting from the node's loop would add a copy and a checksum to the thread that is the limit. Try again near 100,000 a second.

## Fewer bytes, by a longer log and a quicker replay
Nodes that share a disk kept a log of 2.5 times their data, because [long logs once outgrew a disk's cache](batching.md). With four times, as other nodes have, a section wrote 15.7 KB instead of 17.7,
at 58,100 a second against 57,700, and no second of 18 was slow. So the exception is gone.

A start then reads up to 1.4 times as much. It used to read and apply by turns; now one thread reads and checks while the other applies. The same 1.2 GB took, on three shared cores and a busy disk:

| | seconds |
|---|---|
| `94057aa9` | 4.9, 4.0, 2.3 |
| with cheaper applying | 2.3, 2.0, 1.8 |
| and reading ahead | 1.3, 1.4, 1.2 |

What is left: the log has about 12 KB for 8.8 KB of data. The rest is 21 prepares' headers and decisions, padding and end records. Checkpoints are 3.5 KB.
