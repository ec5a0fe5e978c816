# Fewer entries, fewer flushes, fewer new blocks

**The problem.** BOX ran at 56,000 to 69,000 sections/s, and [we blamed the nodes' own threads](node-cpu.md), since they were always busy.

Figures are from 16 cores of a Xeon that others were loading, unless they name the quiet EPYC. Whole runs there differ by a third, so variants took turns **within** a run, in
shuffled slices of 100 ms, by a switch that was never committed. Five variants that were by mistake the same gave 59,800 to 62,600: that is the noise.

## What a trace showed
A node ran 6,000 rounds a second, of 0.13 ms each, so its thread was busy with thin rounds and not short of time. Its log flushed 1,300 times a second, back to back, and a flush took
0.7 ms. The disk was busy 98% of the time with half of its bandwidth. Six writers alone, each flushing 64 KiB at a time:

| | operations for a flush | MB/s in all |
|---|---|---|
| into new blocks (`fallocate`d) | 3.5; 3.1 | 486; 712 |
| overwriting | 2.1; 2.1 | 1,010; 986 |
| the same with `O_DSYNC` | 2.1; 2.1 | 1,004; 1,017 |
| overwriting 128 KiB at a time | 2.1; 2.1 | 1,550; 1,435 |

So a leader made four or five entries for each flush, and the disk spent half its time on the fixed cost of flushes.

## A busy leader gathers its commands: kept (`ad21d45`)
A shortest round delays all five hops of a section, and [lost](node-cpu.md#tried-and-not-taken). This delays one, whose entry would mostly have waited for a flush anyway.

| behind an entry that is on its way | sections/s | the nodes' CPU us | packets a section |
|---|---|---|---|
| no waiting | 56,945 | 115 | 2.75 |
| at most 2 entries in flight | 56,610 | 108 | 2.24 |
| at most 4 | 58,122 | 109 | 2.43 |
| a beat of 0.3 ms | 57,843 | 110 | 2.41 |
| 0.6 ms | 58,462 | 107 | 2.20 |
| **1 ms** | 60,117 | 104 | 2.09 |
| a second run: no waiting; 1 ms; 1.6 ms | 55,645; 62,319; 61,487 | 114; 99; 101 | 3.09; 2.24; 2.22 |

It applies only from 48 open tries, so a light load and one hot line never wait. Nor does a prepare that wants reports: it names the voters, who might change meanwhile.

## A busy log flushes once a millisecond: kept (`469a45c`)
**We had tried this and seen a loss,** in single runs whose noise was larger than the effect. All rows but the first gather.

| | sections/s | the nodes' CPU us | packets a section |
|---|---|---|---|
| as before | 65,246 | 97 | 2.95 |
| back to back | 70,177 | 87 | 2.13 |
| flushes 0.8 ms apart | 74,847 | 81 | 1.94 |
| 1.2 ms | 75,513 | 79 | 1.89 |
| 1.8 ms | 75,196 | 78 | 1.94 |
| 1.2 ms, and a beat of 2 ms | 74,416 | 79 | 1.94 |
| 1.2 ms, and Reno in place of BBR | 74,944 | 80 | 1.95 |
| 1.2 ms, and a node's rounds at least 0.3 ms | 75,534 | 77 | 1.88 |
| the same, and a lane's too | 74,673 | 76 | 1.34 |
| 1.2 ms, and a node's rounds at least 0.5 ms | 73,406 | 75 | 1.99 |

It waits only after a flush of 32 KiB. With 1 ms, thresholds of 0, 32, 48 and 64 KiB gave 71,341, 71,838, 70,461 and 71,225, beside 65,894 without. We feared for the loads that are bound by latency:

| | as before | gathering | and spacing, from 48 KiB |
|---|---|---|---|
| `--zipf 0.5` | 56,989 | 59,763 | 63,609 |
| `dispatch` | 44,031 | 47,199 | 47,051 |
| 150 threads | 34,438 | 33,139 | 34,973 |

**Scheduling gave nothing.** For the nodes, logs and lanes, a time slice of 0.1 ms gave 56,898, one of 20 ms 59,932 and `nice -10` 60,879, beside 62,319.

## A section of 2 s with whole pages
It happened once, on the EPYC, and was not traced. We suspected that a slow disk sets off retries or hand-overs. A shim that made all nodes share one slow disk says no:

| the old code, when the disk | slowest section |
|---|---|
| falls to 450 MB/s | 0.47 s |
| falls to 120 MB/s | 1.38 s |
| stands still for 0.7 s, then 450 MB/s | 1.04 s |
| stands still for 1.3 s, then 450 MB/s | 1.65 s |

No leader moved, and tries stayed at 1.11. So the logs must have stood still for some 1.7 s. We found one way to cause that ourselves. The keeper deletes each old checkpoint, and a file system that discards
makes it wait for that. Deleting took up to a fifth of the disk's time on the Xeon. The same thread prepares the log's segments, and two spares last a quarter of a second at this rate.

**So one old checkpoint is kept, and the next overwrites it** (`0e4f0f5`). Discards fell from up to 570 MB in a second to next to nothing. With a shim that made each such deletion take 2 s, the old code fell to 2,000 a second and its slowest section took 0.83 s; the new took 0.17 s.
We cannot show that this was the cause of that one section. A disk that itself stops for 2 s still stops the sections, and a disk too small for the spare still deletes.

## Slower checkpoints: kept in part (`0755e90`)
BOX's nodes checkpoint in step, so the disk's load swung between 600 and 1,200 MB/s. With whole pages, in turn:

| a checkpoint's pace | sections/s | p99 ms | p99 over p50 | KB written a section |
|---|---|---|---|---|
| 1.5 times the log's | 8,926; 7,590; 9,800 | 119; 144; 108 | 1.8; 1.9; 1.8 | 212; 216; 210 |
| 0.6 times | 8,141; 8,027; 11,337 | 116; 129; 83 | 1.5; 1.7; 1.5 | 211; 213; 208 |

An earlier pair, while others wrote to the disk, had gone the other way (8,968 and 6,821). The shorter log below needs about 0.7 to keep up, so the least is now 0.9.

## Shorter logs on a shared disk: kept (`47f771f`)
With all the above the Xeon gained 15 to 30%, and **the EPYC lost 12%** ([every run](../runs/box.md#on-the-quiet-machine)). It was as quick as before or quicker for the first eight seconds, and then met
the slowdown that comes at about 12 GB of files, harder than the old code did. We had expected overwriting to escape that. But it seems to be the files' total size that counts, and the spare and the slower
checkpoints had raised it from about 14 to 15.6 GB (on paper).

So nodes that share a disk now aim at 2.5 times their data, which is 11.4 GB for BOX, and write 16.3 KB a section instead of 14.1. We expected that to cost the Xeon, which has no such slowdown. But in runs of 15 s
it gave 65,730 and 64,610 against 58,629 and 57,532, probably since the log is sooner done with new blocks. On the EPYC the slowdown went: 67,621 to 72,190 a second, against 44,165 to 64,830 for the old code in turn with it.

## On paper only
- **Local sockets** would save perhaps 8 us a section. But they would pass by a firewall on the nodes' ports, and do nothing for nodes in namespaces or on several machines.
- **An encoding of our own.** Serde was again only a few percent of the samples. Waking threads was about a sixth.
- **One beat for all of a machine's nodes** might save 0.4 ms of 8, but all logs would then meet at the disk at once.
