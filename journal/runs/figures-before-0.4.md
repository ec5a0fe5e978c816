# The figures before 0.4.0 was finished

This was [the page on performance](../../docs/reference/performance.md) at `37a14dbd`. "This release" and "0.4.0" below mean builds on the way there.

In [the main job](../../bench/workloads.md) each section rewrites 3 to 20 pages on up to 12 homes, with three flushed replicas and encryption. The benchmark verifies its own data.
The machines were virtual, and their speeds differ by up to a factor of two, so compare only runs that were made in turn.
Figures are of release 0.2.0, except under [This release](#this-release). The journal has [every run on one machine](final-figures.md). It also has [earlier figures](earlier-figures.md).

## This release
On 32 EPYC cores, in turn with release 0.3.0. Cells are thousands a second, one for each run. Neither had a profile. The one with which `make install` builds [gains about 15%](../decisions/profiled-builds.md).

| | 0.4.0 | 0.3.0 |
|---|---|---|
| `bench/box`, for 40 s and 16 s | 68.5, with a p99 of 17 ms | 42.0, with 39 ms |
| the same on a simulated disk of 600 MB/s, for 28 s and 16 s | 37.1 | 33.6 |
| `bench/box --seconds 5 --dir /dev/shm` | 83.5, 84.8, 78.4 | 78.4, 83.4, 77.5 |
| the same with `--workload route --seconds 6 --warmup 2` | 0.54, 0.65, 0.71 | 0.83, 0.73, 0.54 |
| `bench/box --seconds 12 --whole-pages` | 7.5 | 3.3, on another host |

The gain on the disk comes from [shorter logs](../decisions/short-logs.md#the-rule-now-the-length-follows-the-disk), which keep the files within these virtual disks' write cache. They apply to nodes that share a disk, and write a fifth more. Where the disk's bandwidth is the limit, the logs grow instead.

On DISTANT, without a profile, three runs of each in turn. When the host takes much of the cores' time, `queues` [makes half as much](linked-data-in-turn.md).

| `bench/distant --workload` | 0.4.0 | 0.3.0 |
|---|---|---|
| `queues --calls --seconds 12`: calls a second | 25,900; 26,500; 25,800 | 5,300; 5,600; 4,600 |
| the slowest, s | 1.2; 1.2; 1.7 | 17; 18; 43 |
| `trees --threads 2000 --think-ms 1000 --seconds 14`, from cold: the median, ms | 78; 77; 77 | 332; 303; 344 |
| the slowest in the first second; from the fourth on | 2.2 to 2.4 s; 184 ms | 2.6 s; 1,147 ms |

On [64 shared machines](pins-on-fleet.md) with `--think-ms 400`, the median was 44 to 51 ms against 60 to 68 for release 0.3.0, and the p99 156 to 195 ms against 289 to 352.
The yardstick had 66 and 211. Flat out the two releases were level, at 174,000 to 352,000 a second, and both had sections of over 2 s.

On [1,000 nodes on 250 machines of one core](thousand.md), with 250 programs, one faulty run of a trial build made 38,800 a second. Its median was 230 ms, and its slowest section took 9.7 s. Without faults the yardstick had 42,500, 156 ms and 2.5 s.

## One machine
BOX: 32 EPYC cores, 6 nodes, 12 homes, 1 GiB, and 625 threads that never pause.

`bench/box --seconds 20` makes **40,700 sections a second**: the median of nine runs on three machines, from 35,500 to 51,900. The p99 was 39 to 52 ms, and the slowest section 225 ms. A node with 512 MiB of data peaked at 697 MiB, and the program at 240.

Two of the machines ran these in turn. Cells give thousands a second: the median of three runs, and the range. The *yardstick* is a skeleton that does only the same physical work.

| | seconds | machine A | release 0.1 there | machine B | release 0.1 there |
|---|---|---|---|---|---|
| `bench/box` | 20 | 37.6 (37.5-40.7) | 28.4 (27.2-29.1) | 49.5 (40.6-51.9) | 33.3 (29.5-40.0) |
| `--zipf 0.5` | A 6, B 4 | 37.3 (34.6-39.4) | 36.1 (28.6-37.8) | 57.7 (49.5-61.5) | 37.7 (35.7-39.6) |
| `--hot-homes` | same | 38.5 (32.8-51.5) | 33.2 (27.9-33.6) | 57.6 (54.9-58.9) | 37.6 (28.0-39.5) |
| `--whole-pages` | same | 2.5 (2.4-2.6) | 2.6 (2.5-2.7) | 3.9 (3.5-4.1) | 4.3 (4.1-7.6) |
| `taskset -c 0-3` | 6 | 16.9 (15.3-18.7) | 13.0 (12.3-13.4) |||
| the yardstick | 12 | 88 (78-105) || 111 (99-112) ||
| PostgreSQL: finished runs | 12 | 19.3, 19.6 || 17.3 ||

- **One faulty run** of five minutes made 37,600 a second, with a p99 of 48 ms. Its slowest section took 0.78 s.
- In two rounds of 5 s, C made 51 and 62 thousand a second, C++ 61 and 47, and Rust 45 and 46.
- With `--threads 1 --data 64MiB`, three runs had medians of 1.7 to 2.3 ms, and the yardstick 1.7 to 2.2. One replica was no quicker.

**The bottleneck** is a section's latency, since the threads block: [flushes, hops and the nodes' rounds](../decisions/timeline.md). These hosts also seem to throttle the disk, so short runs flatter.

## Many machines
[FLEET](../../bench/workloads.md#set-ups) is 64 shared machines of four cores, with 64 GiB and 40,000 threads. Each runs a node and a part of [`holdfast bench rewrite`](fleet.md#the-final-code).
A faulty run lasts five minutes, and loses a machine each minute to a power loss, a cut or a pause. Each ran once.

| faulty run | `--think-ms` | sections a second | median | p99 | slowest |
|---|---|---|---|---|---|
| FLEET, which passed every gate | 600 | **61,000** | 50 ms | 99 ms | 0.84 s |
| 250 machines of one core, with 16 GiB | 720 | 40,700 | 219 ms | 684 ms | 3.2 s |

Without faults, in turn with the yardstick:

| | Holdfast: rate | median, ms | yardstick: rate | median, ms |
|---|---|---|---|---|
| FLEET, flat out for a minute | 267,600 | 140 | 332,600 | 89 |
| FLEET, `--think-ms 220`, three runs | 89,800 to 134,400 | 76, 75, 90 | 135,200 to 146,700 | 69, 53, 48 |
| FLEET, one thread a machine, three runs | about 1,300 | 20, 17, 16 | about 1,400 | 16, 13, 12 |
| 64 machines of one core, three runs | 11,400 to 12,000 | 134, 127, 148 | about 12,800 | 70, 73, 83 |

Flat out, the slowest section took 1.2 s, and the nodes' own threads set the rate. The slow run at half load had **a section of 3.2 s**.

## Linked and busy data
On machine A, for 6 s, with cells as in the first table.

| [workload](../../bench/workloads.md) | release 0.2 | release 0.1 |
|---|---|---|
| `trees`, 256 threads | 19.8 (18.6-20.6) | 9.1 (6.7-9.8) |
| `dispatch` | 52.6 (47.5-52.8) | 31.3 (28.2-36.0) |
| `queues --calls` | 27.2 (22.3-28.3) | 17.6 (16.9-21.2) |
| with `--one` | 27.2 (24.0-29.4) | 23.3 (22.4-24.5) |

## Operations
| [`bench/backup/run`](../decisions/large-backups.md): 1 GiB of 256-byte objects, three runs | backup; its memory | restore; its memory |
|---|---|---|
| release 0.2 | 1.6 to 2.0 s; 205 MiB | 4.1 to 4.7 s; 352 MiB |
| release 0.1, in turn | 1.2 to 1.6 s; 576 MiB | 7.3 to 9.0 s; 609 MiB |

Refills and upgrades were last timed [shortly before release 0.2](earlier-figures.md#shortly-before-020).

### Large data
Each figure is one run. The last column is arithmetic, for 64 machines with 96 GiB of replicas each.

| | measured | for 2 TB |
|---|---|---|
| memory for each byte, all warm; with cold pages | 3.5; 1.4 to 1.5, at 64% of `rewrite`'s rate ([12 GiB on one machine](../decisions/cold-pages.md#cheaper-folds-and-12-gib)) | 112 GiB; 48 GiB a machine |
| a restarted node votes; has replayed | 0.6 s; 5 s ([2.3 GiB a node, on 16 machines](large-data-on-16.md)) | seconds; 4 minutes |
| healthy after a power loss of all | 19 s, likewise | up to 14 minutes |
| a backup into a folder, under full load | 75 MiB/s for each machine, likewise | 7 minutes, if the folder takes 5 GB/s |
| a restore from it | 9 MiB/s for each machine, on a slow network | an hour, on such a network |

## Each access from C++
This section and the next two are from `bench/porting`, on 32 cores: [three runs](../decisions/cost-of-an-access.md#after-the-fixes-of-030) for this one, and two for the others.

A cached read took 3 to 17 ns in a read-only section, and 14 to 92 ns in a writing one. A write took 135 to 235 ns.
A warm search of all New York's roads took 2.2 to 2.6 times the local time by plain pointers. By `load` it was timed only [on a busy machine](../decisions/ptr-guesses-nothing.md#what-it-costs).

## Loads and snapshots
Those roads [loaded](../../docs/guides/loads.md) as linked objects in 0.4 to 0.8 s. Two million entries took 1.6 to 1.8 s in a `Map` of that size, and 3.6 to 3.7 s in an `unordered_map`.
A section that reads one cached word takes 1.7 to 1.9 us from a [snapshot](../../docs/guides/snapshots.md), and 155 to 200 us as an ordinary read-only one.

## The ordered map
Its rate as a share of a `Map`'s, by `bench/maps --seconds 1.5` on 32 cores: the median of three runs in turn, and the worst. From 625 threads a `Map` made 20,000 to 85,000 inserts a second, as the host took more or less of the cores.

| entries | threads | lookups | even inserts | skewed | ascending |
|---|---|---|---|---|---|
| a thousand | 1 | 1.01, 0.77 | 0.97, 0.92 | 1.01, 0.98 | 1.19, 1.17 |
| | 32 | 1.11, 0.84 | 1.11, 0.92 | 1.14, 0.94 | 1.09, 1.00 |
| | 625 | 1.00, 0.96 | 0.96, 0.81 | 0.81, 0.55 | 0.60, 0.47 |
| ten million | 1 | 0.90, 0.81 | 0.96, 0.96 | 0.94, 0.91 | 0.82, 0.79 |
| | 32 | 0.97, 0.83 | 1.00, 0.99 | 0.97, 0.95 | 0.95, 0.87 |
| | 625 | 0.73, 0.31 | 1.31, 1.27 | 0.96, 0.92 | 0.71, 0.41 |

## Python
An array of 256 MiB or 1 GiB came into NumPy at 1.25 to 1.85 GB/s, and once in twelve at 0.27. The third read is from the cache, at 2.4 to 3.7 GB/s.

## Targets that are missed
| target | measured |
|---|---|
| BOX: 2.5 times release 0.1, also on four cores | 1.32 on A, 1.48 on B; 1.30 on four |
| BOX: 80% of the yardstick's rate | 43%, 45% |
| BOX: 3 times PostgreSQL | 1.9, 2.9 |
| BOX: 200 us of CPU and 14 KB written for a section | 261 to 340 us; 19 KB |
| `--zipf 0.5`; `--hot-homes`: twice 0.1 | 1.03, 1.53; 1.16, 1.53 |
| `--whole-pages`: 1.4 times 0.1, and a p99 of 100 ms | 1.00, **0.91**; 420 to 530 ms |
| `dispatch`; `queues --calls`: twice 0.1 | 1.68; 1.55 |
| `queues --one --calls`: twice Redis | not shown; [about 32,000 a second](../decisions/executor-thread.md) |
| RACK: `queues --calls`; warm `trees`: half of `rewrite`, and no section over 2 s | [0.29 and 3.9 s; 0.06 to 0.08 and 13 to 28 s, on machines whose hosts took a fifth of their time](rack-linked.md) |
| 1,000 nodes on one machine: no section over 2 s through a kill | [missed on one disk](../decisions/light-load.md#on-32-cores) |
| 250 nodes on one machine: 5 times 0.1 | 1.34 |
| FLEET: 85% of the yardstick's rate; the goal is 500,000 a second | 80%; 61,000 within the gates |
| FLEET: a median within 1.35 times the yardstick's at half load | 1.43 |
| machines of one core: a median within 1.6 times | 1.8 |
| THOUSAND on 250 machines of one core: 40,000 a second, and no section over 2 s | [38,800, and 9.7 s](thousand.md), in one faulty run with 250 programs |
| a restore 3 times as fast as 0.1 | 2.0 at 1 GiB; not compared at 8 |
| C++: a search within 4 times the local time by plain pointers | 4.0 over a tenth of the roads, and 8.0 over a hundredth |
| C++: a load within 20 times the local time | 14.5 and 20.2 by plain pointers |
| Python: reads at 1 GB/s | 0.9 at 16 MiB; second reads from 0.7 |

**Not timed with release 0.2:** surges, calls on many homes or slow keys, more than 250 machines, and anything near 2 TB.
Sections that took over 2 s are among the [open bugs](../../KNOWN_ISSUES.md).
