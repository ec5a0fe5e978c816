# The figures of earlier versions

This was the page on [performance](../../docs/reference/performance.md) just after [the fast path](../decisions/fast-path.md). "This release" below means that version, `4e93178` on BOX.

The figures are of [the main job](../../bench/workloads.md), in which each section rewrites 3 to 20 pages on up to 12 homes, with three flushed replicas and encryption. The benchmark verifies its own data.
[bench/results](../../bench/results) has all the runs with their commits, the bad ones too.

**The tables under "One machine", and the sections on C++, loads and Python, are from this release.** Every other figure and plot is from before the fixes for lost data and wrong answers, which cost [a quarter to two fifths of each rate](cost-of-fixes.md), and then [a tenth more](cost-of-six-rules.md).
They are also from before [the fast path](../decisions/fast-path.md), which made the main job on one machine 1.44 times as fast.
"Latest" means the last version before those fixes. All that is marked *earlier* is from versions of 2027-01-04,
before a round of fixes for correctness. The machines were shared virtual ones, whose speed differs by up to a factor of two, so compare only runs that were made in turn.

## One machine
BOX: 32 cores, 6 nodes, 12 homes, 1 GiB, and 625 threads that never pause.

Each row has three runs, made in turn on a quiet EPYC, unless it says otherwise. The CPU is the median, over all processes.

| `bench/box` | sections a second | p99 | slowest | CPU a section | |
|---|---|---|---|---|---|
| `--seconds 12` | **54,000 to 55,200** | 37 to 38 ms | 166 ms | 271 us | median 54,700 |
| PostgreSQL 15, by `bench/peers/run` | 19,800 to 22,500 | 15 to 17 ms | 41 ms | 922 us | two runs of 12 s; 128 clients |
| `--faults faulty` | 48,700 | 30 ms | 0.29 s | 307 us | one run on another such machine: five minutes, losing a node each minute |
| `--language c` | 59,600 to 64,600 | 19 to 20 ms | 48 ms | 266 us | this and those below: `--seconds 4 --warmup 1` |
| under `taskset -c 0-3` | 15,900 to 17,300 | 72 to 77 ms | 167 ms | 200 us | everything on four cores |
| `--whole-pages` | 8,400 to 8,500 | 118 to 125 ms | 209 ms | 1.4 ms | writes 1.8 GB a second |
| `--threads 1 --data 64MiB` | 448 to 555 | 2.7 to 3.5 ms | 6 ms | 15 ms | p50 1.8 to 2.2 ms; nodes poll on spare cores |
| the same, with `--replicas 1` | 442 to 578 | 3.2 to 3.6 ms | 6 ms | 8 ms | p50 1.7 to 2.2 ms |

![Each run's rate: this release beside the version before the fast path, and beside PostgreSQL](../plots/box.svg)

**The bottleneck** is the nodes' loops. Each node has one, and together they spend about 100 us on a section, a third of it on packets. A section writes 19 KB and sends 16 KB.
A skeleton that does only the same physical work made 104,000 to 108,000 a second, in turn with the first row.
A node with 512 MiB of data peaked at 689 MiB in that row, and the program at 225 MiB. In the faulty run a node reached 895 MiB. An idle node took 1.0 to 1.6% of a core (*earlier*).

### Calls
One verified run for each figure, built without LTO. Those of `queues` took 4 s after 3 s of warming, with `--parts 4`. Those of `depots` took 3 s, in one process.

| [workload](../../bench/README.md) | sections a second |
|---|---|
| `queues --calls` | 25,600 |
| the same with 1 home; with 128 | 19,900; 19,000 |
| `queues --one --calls` | 31,900 |
| `depots` with 1 key; with 8 | 1,965; 15,770 |

### Latency against load
*Earlier*, on an EPYC, one run of 5 s for each point. A lone thread's section took 1.5 ms. Offered 70,000 a second, that machine fell behind.

![p50 and p99 against the offered rate](../plots/latency.svg)

## Many machines
Each figure is from one run. These machines' network is a tunnel that runs on their own cores, so a packet costs far more than on real hardware.

The **latest** runs on FLEET met overloaded hosts, on which the earlier version also failed the p99 gate at 96,000 a second. So they show what holds under faults, and [little about speed](../decisions/timetable.md#the-code-itself-on-fleet).

| FLEET, latest | sections a second | p99 | slowest | |
|---|---|---|---|---|
| a faulty run | 102,000 | 190 ms | 3.85 s | fails both time gates; the slowest came as a machine returned |
| a limping run | 99,400 | 166 ms | 1.36 s | The other machines kept 98% of their rate or more. The program on the narrow link waited for up to 31 s. |
| overloaded | 211,800 | 274 ms | 1.0 s | 6 s, no faults |

The rest is *earlier*, on far quicker hosts.

| [set-up](../../bench/workloads.md#set-ups) | sections a second | p99 | slowest | |
|---|---|---|---|---|
| RACK, 16 machines | 93,000 | 61 ms | 0.20 s | 10 s, no faults; 130,600 flat out |
| RACK, `--hot-homes`, with faults | 91,200 | 274 ms | 1.26 s | flat out, so over the p99 gate |
| FLEET, 64 machines, with faults | 283,400 | 69 ms | 1.83 s | passed the gates; the three such runs before it each failed one |
| FLEET, flat out | 490,400 | 381 ms | 2.29 s | 10 s, no faults |
| FUNNEL, 200 compute nodes, one dying every 12 s | 107,800 | 90 ms | 1.44 s | passed the gates |
| THOUSAND, 1,000 nodes, with faults | 12,000 | 250 ms | 2.09 s | right answers, but fails both time gates |

![p99 against the rate, for every run of the main job on many machines that recorded both](../plots/scale.svg)

On FLEET, a node with an empty disk caught up in 45 s under load, and the cluster was healthy 11.3 s after a restart from a power loss of all.
At a light load, three replicas made the median commit call 1.25 to 1.31 times as long as one did: 2.2 ms against 1.7.

**The bottleneck** on RACK is the node's one thread on the slowest machine. On FLEET it is the p99 gate, since one or two sections in a hundred conflict and run twice. On THOUSAND it is the cost of packets on machines of one core.
Nothing larger than 64 GiB has been run; the journal has [an estimate for 2 TB](scale.md#on-paper-2-tb-on-64-large-machines).

## Linked and busy data
One run for each row. Each was verified, and none had a fault unless it says so. The rows on RACK that are marked *older* are from before the executor's latest changes.

| [workload](../../bench/workloads.md), on RACK | sections a second | p99 | slowest | |
|---|---|---|---|---|
| `trees`, 256 threads | 4,100 | 168 ms | 0.33 s | 10.6 round trips a section, and still warming; *earlier*, 460 and 229 |
| `queues --one --calls`, 10,000 threads that pause | 20,400 | 101 ms | 0.18 s | |
| the same, with the executor killed | 19,000 | 1.26 s | 1.34 s | |
| `queues --one --any-truck --calls`, 1,600 threads | 25,600 | 160 ms | 0.19 s | *older* |
| a skip list by calls, 1,600 threads | 28,700 | 180 ms | 0.26 s | *older* |
| a heap linked by indices, by calls, 1,600 threads | 47,200 | 76 ms | 0.10 s | *older* |
| `queues --calls`, 10,000 threads that pause | 21,300 | 203 ms | 0.8 s | *older* |

| on FLEET, with 40,000 threads that pause | sections a second | p99 | slowest | |
|---|---|---|---|---|
| `queues --calls`, offered 55,000, a faulty run | 37,700 | 3.4 s | 11.0 s | the executor could not keep up |
| `queues --calls`, offered 36,000, for 70 s | 34,600 | 582 ms | 2.7 s | that was when the executor's machine was paused; 1.1 s when the executor was killed |
| `queues --any-truck --calls`, offered 36,000, for 30 s | 34,700 | 451 ms | 2.4 s | |

**The bottleneck** of busy lines is the [executor's](../../crates/core/client/calls.md) one thread, which mostly waits for memory. On FLEET about three calls in ten reach it, and each took 24 to 110 us, by the machine and the backlog.
Without calls, 10,000 threads on `queues` wait for over a minute.

## The freight solver

All on BOX: one machine of 32 cores, 6 nodes, 12 homes, 3 replicas, real flushes. **The machine was shared, with load
averages of 40 to 160**, and the rates follow that load. Every run was verified. Edges changed 3,000 times a second.

### `dispatch`

The worker's writing section without the search, on 625 threads. There are 65,536 trucks, 524,288 shipments and 16,384
shards, about 190 MiB in all. A section touches **11 to 14 pages on 4.3 homes**, the heap's books included, and waits for
3.4 to 3.8 rounds of reads.

| run | load average | sections/s | p50 ms | p99 ms | slowest ms | tries |
|---|---|---|---|---|---|---|
| 12 s | 42 | 24,700 | 20 | 102 | 346 | 1.04 |
| 12 s | 42 | 26,700 | 20 | 75 | 201 | 1.04 |
| 12 s | 149 | 11,100 | 52 | 136 | 266 | 1.04 |
| 12 s | 127 | 22,200 | 24 | 87 | 250 | 1.04 |
| 12 s | 109 | 10,800 | 54 | 133 | 256 | 1.04 |
| **faulty, 5 minutes** | 98 to 152 | **21,900** | 20 | 104 | 810 | 1.05 |

In the faulty run two nodes were killed, two cut off and one paused. One of the four benchmark processes was killed and
later paused, and "slowest" is of the other three. Its p99 misses the 100 ms gate by 4 ms; a paced run has not been made.
[dispatch](../decisions/dispatch.md) has the earlier, slower runs.

```sh
bench/box --workload dispatch --faults faulty
freight bench dispatch --threads 625 --part 3/16 --run monday     # on the fourth of 16 machines, after `freight load`
```

### `dispatch` from an exact queue

One run each, in one sitting: 256 threads in four processes, at load averages of 62 to 86.

| queue | sections/s | p50 ms | p99 ms | slowest ms |
|---|---|---|---|---|
| 16,384 shards | 5,300 | 45 | 110 | 195 |
| exact, by calls | 2,200 | 114 | 241 | 280 |
| exact, by calls, while a leader and a benchmark process are killed | 1,900 | 118 | 373 | 1,768 |
| exact, by plain sections | 72 | 3,506 | 3,866 | 3,866 |

Calls make exact order 30 times as fast, at 40% of the sharded rate. They will not scale with machines as shards do: each dispatch touches data that
no earlier one did, and the one executor [waits for it](../decisions/dispatch.md#an-exact-queue-by-calls).

```sh
bench/box --workload dispatch --shards 1 --calls --parts 4 --threads 256
```

### `route`

A shortest path between two random nodes, in one read-only section. It takes the whole graph from the cache, **2,209 pages
on all 12 homes**, whether the search gets to them or not, and fetches the pages that have changed in one round.

| load average | threads | searches/s | one warm search, ms | the same code on local memory, ms | ratio | aborted |
|---|---|---|---|---|---|---|
| 75 | 8 | 110 | 46 | 23 | 1.98 | 0 |
| 152 | 16 | 72 | 61 | 30 | 2.04 | 0 |
| 161 | 16 | 76 | 51 | 26 | 1.99 | 0 |

A failover can abort a search, which then runs again: with a leader and a benchmark process killed, searches took 1.001
tries each. Run it with `bench/box --workload route --threads 16`.

### `cvrp`

Two processes of two threads on 3 nodes, for three spells of 8 s. A node was killed in each spell, and both processes at
its end. Each spell began with the routes that the last had left.

| instance | first routes | after 1 s | 7 s | 15 s | 23 s | best known |
|---|---|---|---|---|---|---|
| X-n101-k25 | 34,382 | 27,981 | 27,825 | 27,825 | 27,825 (0.85% above) | 27,591 |
| Flanders2 | 6,417,064 | 6,223,646 | 5,672,327 | 5,356,293 | 5,257,886 (20% above) | 4,373,244 |

## Contention and overload
All *earlier*. The plot has one run of 6 s for each case, on 16 cores; plain `rewrite` ran first and last.

![The rate of each case, on a logarithmic scale](../plots/contention.svg)

- **One line serves 1,000 to 2,000 read-and-write sections a second,** and fewer between machines. They wait their turn, so 4,096 threads on one counter wait 5 s each. Use atomic adds, which reached 311,000 a second, or shard.
- **Quick sections wait for a slow one that has lost.** It claims its lines until it commits: up to 1.3 s for a body of 1 s.
- **A lane has one limit on tries in flight.** If many of its tries lose all over the data, sections that conflict with nothing are held back too. Sections that wait for a busy line [do not count](../../crates/core/protocol.md#taking-turns).
- **Under overload,** writing sections [wait their turn](../../crates/core/client/congestion.md) in the program, and the cluster keeps its rate. One that cannot get its turn within its timeout fails at once as unavailable, with a message that says "overloaded". So the timeout bounds the others' wait.
- **16,000 threads** kept 83% of the rate, and the slowest section took 0.47 s. Still earlier versions had sections of 2.3 s there, and we never proved why. A thread costs about 200 KiB in the benchmark.

## Each access from C++
This is `bench/access/run CLUSTER_FILE SEED 5` with GCC 12, and three nodes beside the program on three cores of a very busy EPYC. Ranges are over three runs.

| ns for each access to an array of 100,000 | `*p` | `p->` | plain pointer |
|---|---|---|---|
| read ten times, in a read-only section | 3 to 4 | 3 to 5 | 5 to 8 |
| read once, in a read-only section | 7 to 11 | 8 to 13 | 7 to 16 |
| read ten times, in a writing section | 57 to 75 | 17 to 25 | 61 to 91 |
| read once, in a writing section | 62 to 87 | 105 to 110 | 68 to 94 |
| increase once | 252 to 307 | 324 to 400 | 291 to 347 |
| write once; `p->` must read first | 159 to 202 | 336 to 378 | 177 to 213 |

The next table is Dijkstra's search of New York's roads, in a read-only section with a warm cache, as a multiple of the time in local memory. The targets are 2 by `Ptr` and 4 by plain pointers. Short searches miss both.

| junctions settled | local, ms | `Ptr` | plain | `Ptr`, [`recent`](../../docs/guides/snapshots.md) | plain, `recent` |
|---|---|---|---|---|---|
| all 264,346 | 60 to 81 | 1.6 to 1.8 | 2.3 to 2.9 | 1.6 to 2.0 | 2.4 to 2.8 |
| 26,434 | 5 to 7 | 1.7 to 2.4 | 2.6 to 4.1 | 1.5 to 1.8 | 2.5 to 2.9 |
| 2,643 | 0.2 to 0.5 | 4.2 to 8.7 | 7.6 to 11.7 | 2.2 to 3.3 | 4.5 to 5.4 |

## Loads and snapshots
Three runs of [`bench/loads.cpp`](../../bench/loads.cpp), without LTO, with three nodes and the program on three cores of a busy EPYC. The roads are New York's: 264,346 junctions and 733,846 arcs.
The local time is only that of building, from input that is in memory already.

| [load](../../docs/guides/loads.md) | seconds | times the local time |
|---|---|---|
| roads as linked objects, by plain pointers | 0.57, 0.99, 0.67 | 14, 24, 15 |
| the same by `Ptr` | 0.67, 0.62, 0.84 | 16, 15, 19 |
| roads in a vector of vectors | 0.85, 0.75, 0.74 | 16, 15, 14 |
| two million entries in a `Map` of that size | 2.7, 2.4, 2.6 | |
| in a `Map` that was given no size | 5.7, 5.2, 5.3 | |
| in an `unordered_map` | 7.4, 5.9, 6.2 | |

Python's `bench/map_loads.py` took 2.1 s for as many from NumPy records, and 8.0 s from a dictionary, in one run.
To take such data apart in a section is slower than to load it: 14 to 19 s for the `unordered_map`.

A C++ section that reads one cached word takes 1.3 to 1.8 us from a [snapshot or a recent state](../../docs/guides/snapshots.md), and 430 to 780 us as an ordinary read-only one.

## Python
An array comes from the nodes into NumPy at about 0.5 GB/s, with single reads from 0.18 to 0.86. One of 16 MiB comes again from the cache at 1.6 to 4.1 GB/s.
That is `python bindings/python/bench/numpy_reads.py CLUSTER_FILE`, with three nodes and the reader on three cores of a busy EPYC. Reading one field takes about 3 us.

## Other systems
Each keeps three flushed copies, unless it says otherwise. But for the first row, Holdfast's figures are *earlier*.

| set-up | Holdfast | the other |
|---|---|---|
| BOX, in turn | [above](#one-machine) | PostgreSQL 15 ran [without encryption or checkpoints](../decisions/bench-peers.md). |
| 16 machines of 4 cores, in turn, p99 within 100 ms | 35,900 to 38,700 | FoundationDB 7.3: 7,400 to 8,400. The network was slow, and a real one may help it more. |
| the same, with a machine cut off | one home stopped for 0.6 s | all of FoundationDB stopped for 4.9 to 7 s |
| one very busy key; other machines, not in turn | the latest, by calls on RACK: 20,400 from threads that pause, on one priority queue | Redis 7: 20,400 to 21,700, on one priority queue. Only its primary flushed, and its replicas were not waited for. |

## Targets that are missed
| target | measured |
|---|---|
| BOX: 70,000 sections a second | 54,700 |
| BOX: 3 times the best peer | 2.6 times PostgreSQL |
| BOX: 200 us of CPU a section | 271 us |
| BOX: 80% of the skeleton's rate | 52% |
| BOX: 14 KB written for a section | 19 KB, for [shorter logs](../decisions/timeline.md#the-tail-is-the-disk) |
| BOX: 2.5 times the rate before the fast path, also on four cores; 1.4 times with `--whole-pages` | 1.44 and 1.37; 1.26 |
| BOX: twice that rate with `--zipf 0.5` and with `--hot-homes` | [1.3 and 1.06](../decisions/leaders-path.md#uneven-loads), before the last changes |
| BOX: `--whole-pages` at 60% of the disk's limit | 58% *earlier*; this release is over the p99 gate in all three runs |
| FLEET: 70% of RACK's rate for each core | too close to call: 68 to 76% |
| FLEET: the goal of 1,000,000 a second, with no section over 0.5 s | far off; a silent leader alone costs 0.25 to 0.55 s |
| RACK: `queues --one --calls` at 20,000 a second with p99 at most 100 ms | 20,400, with 101 ms |
| FLEET: `queues --calls` at 50,000 a second in a faulty run, with p99 at most 500 ms and no section over 2 s | 37,700, with 3.4 s and 11.0 s |
| THOUSAND: half of FLEET's rate for each core, within the gates | a twentieth, outside them |
| Python: reads into NumPy at 1 GB/s | met from the cache, but [half of it](#python) from the nodes |

Sections that took over 2 s are among the guarantees' [known misses](../../KNOWN_ISSUES.md).

## Repeating it
    make build
    bench/box --seconds 20
    bench/box --faults faulty
    bench/peers/run --systems postgres --rounds 1 --seconds 20 --warmup 5 --dir /var/tmp
    for rate in 2 10 20 30 40 50 60 70; do bench/box --seconds 5 --warmup 1 --rate ${rate}000; done
    bench/cases --seconds 4 --warmup 1 counter "counter --add" slow dispatch
    scripts/need plot && bench/plot docs journal/plots    # these plots, from bench/results

[bench/README.md](../../bench/README.md) covers many machines, and [BASELINE.md](../../bench/BASELINE.md) how to compare with the baseline.

## Shortly before 0.2.0
The first table and the backups are of `e7fc133`, and the rest of builds on the way to it. On a later machine [that build made 41,900](final-figures.md#what-we-learned).

Three runs each, in turn. The *yardstick* is a skeleton that does only the same physical work.

| `bench/box` | sections a second: median (range) | p99 | slowest |
|---|---|---|---|
| `--seconds 20` | **67,700** (67,500 to 68,200) | 18 ms | 45 ms |
| the same, release 0.1 | 38,300 (34,500 to 39,600) | 43 to 46 ms | 230 ms |
| the yardstick, for 12 s | 110,200 (108,700 to 110,400) | 10 to 12 ms | |
| `--seconds 6`, under `taskset -c 0-3` | 18,000 (17,500 to 18,300) | 64 to 68 ms | 174 ms |
| the same, release 0.1 | 14,100 (13,200 to 14,800) | 83 to 90 ms | 198 ms |

In the first row a node with 512 MiB of data peaked at 693 MiB, and the program at 219 MiB.
In single runs on another such machine, `--hot-homes` made 60,200 a second, and `--whole-pages` 8,850 with a p99 of 110 ms, which is over the gate.

On BOX, in runs of a few seconds that were not made in turn with an older version.

| [workload](../../bench/workloads.md) | runs | sections a second |
|---|---|---|
| [`trees`](../decisions/cached-walks.md), 256 threads | three | 18,800 to 20,800 |
| `dispatch` | one | 55,000 |
| [`queues --calls`](../decisions/batches-side-by-side.md#where-a-calls-time-goes-on-box); with `--one` | one each | 25,000; 26,700 |
| [200 programs on two dozen busy lines](../decisions/crowd.md#the-cure), on 16 cores, with unchecked records | three | 573 to 632 that write; the slowest took 0.8 s |

| under the main job | runs | takes | slowest section |
|---|---|---|---|
| [`bench/catch-up`](../decisions/refill.md): an empty disk refills with 1 GiB, at 5,000 sections a second | three | 4.5 to 4.8 s | 47 ms |
| with 12 GiB, at 15,000 a second: a restart; a refill | one | 9.3 s; 29.5 s | 135 ms |
| [`bench/upgrade`](../decisions/upgrades.md#under-the-main-job): 15 restarts of five nodes, with 256 MiB on three busy cores | three | 35 to 37 s | 226 ms |

The first two rows had their directories in memory, and so had the last row below.

| [`bench/backup/run`](../decisions/large-backups.md), 256-byte objects | backup; its memory | restore; its memory |
|---|---|---|
| 1 GiB, three runs | 1.3 to 1.5 s; 206 MiB | 3.8 to 4.2 s; 328 MiB |
| release 0.1, in turn | 1.1 to 1.6 s; 460 MiB | 7.1 to 7.3 s; 614 MiB |
| 8 GiB, one run | 30 s; 203 MiB | 25 s; 346 MiB |
