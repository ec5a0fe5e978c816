# Winning back BOX

`rewrite` on BOX had become 13% slower than at `ade43b5`: a median of 63,500 sections a second at `f1644a0` against 73,100, in six rounds. The aim was to win that back, and then to reach 1.4 times. **Both were missed.**

Rates are from quiet virtual machines of 32 cores (AMD EPYC), a fresh one for each sitting, in runs of 5 to 8 s, in turn and in random order. Single runs differ by 5% or more. They are in
[box.csv](../../bench/results/box.csv). Profiles are from a machine at load average 100, which had no hardware counters.

## Where it went
Nowhere in particular. A node's own thread is always busy, so the rate is six cores over its time for a section, and that went from 73 us to 87.

| sitting `layout-by-commit`, without its disturbed first round | median | a node's thread, us | what had come |
|---|---|---|---|
| `ade43b5` | 75,200 | 72 | |
| `4b9fc77` | 69,000 | 78 | Tags, leases, admissions, checksums, scrubbing and comparing. A section sends 350 bytes more. |
| `874cfd4` | 71,200 | 76 | [The layout](layout.md#is-box-slower). |
| `cee6566` | 70,600 | 77 | Calls. |
| `016fdf4` | 66,200 | 82 | The cache of lines, and fair waiting. |

With `HOLDFAST_CACHE_MIB=0` a later commit ran 4% quicker (67,200 against 64,600). The benchmark's opening scan fills the cache, and from then on each commit records its writes there, at about 4 us on the section's thread.

A node's profile is flat. The kernel has 27%, `memmove` 8% from over twenty callers (the largest, the encoder, has 1.3%), and the allocator 5%. Fetching pages ahead has 4%, and of the rest only the feed's
table of subscriptions had over 2%. No check that safety rests on had more than 1%, and none was given up.

## Four lanes, and nodes that linger: kept
BOX's three lanes were 90% busy, so a lane now takes 160 sections before the next starts, and BOX has four. And on a machine of 16 cores or more, a node with few peers polls for up to 100 us before it sleeps.
We believe that this keeps it on its core. The two were measured together, and neither is proved alone. They cost a third more packets, and no more CPU for each section.

| sitting | before | after | ahead in | `ade43b5` |
|---|---|---|---|---|
| `network-thread`: a prototype, in which lanes poll too | 64,600 | 71,800 | 3 of 3 rounds | 71,400 |
| `feed-and-compiler`: a prototype | 62,700 | 69,200 | 5 of 6 | 73,100 |
| `lanes-and-lingering`: the code itself, on a host that was short of cores | 50,500 | 51,600 | 5 of 6 | 61,500 |

## Fat LTO with one codegen unit: kept
It gave 67,300 against 62,700, and in the last sitting 59,000 against 51,600; it was ahead in ten rounds of twelve. One unit with thin LTO gave 46,400 there. With six builds at once, the command took 324 s to build
instead of 131.

## Tried, and not taken
| | sections/s | beside | |
|---|---|---|---|
| The feed's table shrinks as it empties, and a batch fetches its entries together | 62,700 | 63,500 | Its look-ups had 3% of the loaded machine's profile. We believe that other programs were emptying the processor's cache there. |
| The allocator purges nothing | 63,000 | 62,700 | |
| No beat, and no period between flushes | 55,700 to 70,900 | 60,600 to 67,300 | |
| A network thread for each node: sockets, cipher and encoding | 62,000 | 64,600 | See below. |
| The same with 4 lanes; with 6 | 65,400; 62,300 | 66,700 with 4 | |

**The network thread** was the cheap way to use more of the machine. It should have taken half of the node's thread. It took a fifth (85 us to 67), and cost 58 us itself. Our guess is that each message, made on one core
and used on another, brings its cache misses along. Both threads' rounds also got shorter, and with more lanes the packets doubled.

One sitting changed switches five times a second within runs of 36 s, to get more samples. Its host was short of cores, and ratios within 5% of one mean nothing. These are medians, against the median of all the variants in the same run:

| with 4 lanes | three runs |
|---|---|
| nothing else | 1.00; 1.00; 0.98, and in the other list 1.15; 1.06; 1.11 |
| 3 lanes as they were; 3 evenly loaded; 5 | 0.96; 1.00; 1.01 and 1.00; 0.83; 0.96 and 0.96; 0.94; 0.98 |
| nodes poll for 100 us before they sleep; lanes do; both for 300 us | 1.03; 0.99; 1.06 and 0.96; 1.01; 0.95 and 0.97; 1.02; 1.03 |
| nodes and lanes pinned to cores of their own | 1.08; 1.14; 1.04 |
| pinned, and polling for 300 us | 1.13; 1.17; 1.04 |
| the sections' threads under `SCHED_BATCH` | 1.00; 1.00; 1.00 |
| followers always report directly | 0.88; 0.95; 0.83 |
| a lane's rounds at least 300 us; a node's at least 400 | 0.93; 0.96; 0.95 and 1.00; 1.01; 1.01 |
| the other list: other beats and periods, other ways to wake sections, other prefetches | 0.83 to 1.09, and none above "nothing else" in any run |

Pinning is the operator's to do, since a node does not know what else runs on its machine.

## Why 1.4 times is far
It leaves a node's thread 58 us a section. Copies are 8% of its time, so a path with none at all would not get there, and the disk is not what limits the rate. Neither was built.
What is left is to run each home's leader on a thread of its own, with its own sockets, and twelve nodes with a home each have [lost](node-cpu.md#homes-in-parallel-lost-1bdba46) before.

## Beside fighters, and beside Redis
At `f1644a0`, `rewrite` beside 100 threads that fight over one line made 59,100, 66,800 and 64,500 sections a second, against 62,100, 64,600 and 61,200 alone in the same rounds. So it kept 95% or more, with a p99 of 21 to 28 ms.
The fighters' threads start one more lane, which flatters that. With four lanes on both sides it kept 90%, 109% and 90%, on the host that was short of cores, with a p99 of 25 to 30 ms.

`queues --one --calls --parts 4` made 28,100, 29,500 and 28,900 a second, and Redis 19,200, 18,100 and 21,100: 1.46, 1.63 and 1.37 times, and 1.51 between the medians. That is at the target of 1.5, with no margin.

## Where it stands
At `6eee531`, with all that was kept above, five rounds in turn gave 61,400 against 75,000 for `ade43b5`: **0.82 times, and behind in every round.** That is no better than before this work. More fixes for correctness had come meanwhile, and their cost was not measured apart.

In one more sitting, four lanes made 61,100 and three 60,400, so the fourth lane is not proved after all. Without the cache it was 67,400, and ahead in all four rounds. So about half of the loss is the cache of lines, which `rewrite` never gains from.
We would next keep a program's own commits out of a cache that gets no hits.
