# Scale

Every figure here is from **shared virtual machines** (AMD EPYC), whose speed differs by up to a factor of two from one to
the next and from hour to hour. Their network is a tunnel that runs on the machines' own cores, so a packet costs far more than
on real hardware. The set-ups and gates are in [workloads.md](../docs/reference/workloads.md). Every run that finished is listed, and each was
verified unless it says otherwise. Most were made once, so read differences under a third as noise.

| target | measured | |
|---|---|---|
| THOUSAND: half of FLEET's rate for each core, all gates passed | 11,953/s, a twentieth of FLEET's, with p99 250 ms and slowest 2.09 s | **missed** by far |
| FLEET: 70% of RACK's rate for each core | 76% of the best RACK run that passed the gates, and 68% of the next, which failed p99. 44 to 65% of RACK flat out; 76% or more with both flat out | **too close to call** |
| FLEET: 250,000/s in a faulty run, all gates passed | 283,423/s with p99 69 ms, slowest 1.83 s | met in the last run; the three before it each failed a gate |
| FLEET: an empty disk catches up in 2 minutes under load | 45 s | met |
| FLEET: serving 60 s after a power loss of all, nothing lost | healthy 11.3 s after the restart; all 851,048 acknowledged sections there (`4d06270`) | met |
| FUNNEL: 100,000/s with compute nodes dying, all gates passed | 107,824/s with p99 90 ms, slowest 1.44 s | met, in one run |
| RACK `--hot-homes`, a faulty run that first loses a swamped leader: no section over 2 s | 1.26 s | met in the last run; shorter ones on earlier commits had 2.3 s |
| RACK `--hot-homes`: 80% of the even rate within a minute | 88% from 30 to 60 s, in that run | met |
| replication costs at most 1.5 times on the commit call; the goal is 1.3 | 1.25, 1.27 and 1.31 | met, and the goal nearly |

## How to run it
`bench/fleet` starts the machines of a cluster file and merges one benchmark across them. By hand, on machine `I` of `N`:

    holdfast node --cluster cluster.toml --dir DIR --memory-budget 1GiB
    holdfast bench rewrite --cluster cluster.toml --data 64GiB --threads 625 --think-ms 400 --seconds 300 --part I/N --run NAME --json

## The cost of replication
Six machines, 12 homes, and a program on a seventh that offers 300 sections a second. Rounds of 3 s, in turn. The figures are of the commit call, in ms.

| `2ccfa0f` | p50 | p99 | ratio at p50 | at p99 |
|---|---|---|---|---|
| 1 replica | (2.86, 2.27,) 1.70, 1.70, 1.66 | (53.0, 38.4,) 4.10, 3.82, 2.50 | | |
| 3 replicas | (3.17, 2.72,) 2.11, 2.16, 2.18 | (43.8, 40.4,) 3.38, 3.65, 5.44 | (1.11, 1.20,) 1.25, 1.27, 1.31 | (0.83, 1.05,) 0.82, 0.95, 2.18 |

We do not count the two rounds in brackets: gigabytes had just been deleted on those disks. Earlier, on other machines, at `746cc9e`:

| | p50 | p99 | ratio at p50 | at p99 |
|---|---|---|---|---|
| 1 replica | 2.80, 2.75, 2.75 | 5.79, 4.51, 4.42 | | |
| 3, followers report to the program | 4.26, 3.89, 3.82 | 9.02, 5.57, 5.47 | 1.52, 1.41, 1.39 | 1.56, 1.23, 1.24 |
| 3, through the leader (`HOLDFAST_DIRECT=never`) | 4.96, 4.58, 4.83 | 9.73, 6.56, 6.69 | 1.77, 1.66, 1.76 | 1.68, 1.45, 1.51 |

One earlier round, on three machines at an earlier commit, gave 2.56, 3.74 and 3.71 ms: no gain from reporting.
[The journal](follower-reports.md) says why both ways stay.

## RACK
16 machines of 4 cores, each with a node and 625 threads; 32 homes, 16 GiB.

| commit | workload | seconds | sections/s | p50 ms | p99 ms | slowest ms | |
|---|---|---|---|---|---|---|---|
| early | `rewrite` | 20 | 77,688 | 123 | 231 | 946 | 256 tries in flight for each machine |
| early | `rewrite` | 20 | 85,808 | 103 | 332 | 966 | 1,024 |
| early | `--hot-homes` | 60 | 57,403 | 162 | 442 | 2,195 | 47,000/s, and about 65,000 from 25 s on; 155 moves |
| 746cc9e | `rewrite` | 12 | 76,437 | 119 | 330 | 1,308 | |
| 746cc9e | `rewrite`, 130 ms pauses | 10 | 50,291 | 61 | 189 | 989 | |
| 746cc9e | `--whole-pages`, 300 ms pauses | 10 | 13,662 | 436 | 1,032 | 2,058 | |
| 746cc9e | `--hot-homes`, a swamped leader loses power at once | 60 | 52,196 | 125 | 1,532 | 2,323 | about 67,000/s from 35 s on; 132 moves |
| 746cc9e | `dispatch` | 10 | 82,125 | 120 | 264 | 556 | 1.5 million shipments |
| 746cc9e | `route`, 2 threads a machine | 8 | 578 | 50 | 157 | 232 | none aborted, at 3,000 edge changes a second |
| 34d4ed8 | `rewrite` | 10 | 161,433 | 57 | 170 | 520 | |
| 34d4ed8 | `--hot-homes`, a swamped leader loses power after 20 s | 60 | 112,445 | 78 | 268 | 2,298 | 100,000/s, then 139,000 from 29 to 40 s, then 100,000 again |
| 34d4ed8 | `rewrite`, 100 ms pauses, 4 cells | 22 | 79,460 | 21 | 138 | 960 | one node squeezed to a third of a core from 5 s on |
| 906a485 | `rewrite` | 12 | 124,207 | 73 | 238 | 1,114 | |
| 906a485 | `--hot-homes`, a swamped leader silent from the start | 100 | 99,098 | 93 | 311 | 1,586 | about 120,000/s from 42 s on |
| e63d94b | `rewrite` | 8 | 142,575 | 60 | 210 | 613 | |
| e63d94b | `--hot-homes`, the same after 1 s | 55 | 113,382 | 80 | 291 | 1,647 | a second machine fell silent by itself just then |
| 2ccfa0f | `rewrite` | 6; 8 | 105,031; 108,234 | 83; 84 | 268; 247 | 677; 698 | |
| 2ccfa0f | `--hot-homes`, the same, with [the old choice of homes](moving-slots.md#where-a-slot-goes) | 45 | 89,376 | 103 | 342 | 1,232 | |
| 2ccfa0f | `--hot-homes`, **the faulty run** | 300 | 91,223 | 100 | 274 | **1,256** | 95,500/s from 30 to 60 s |
| 2ccfa0f | `rewrite`, 110 and 150 ms pauses | 10 | 68,238; 55,005 | 33; 28 | 74; 61 | 174; 297 | after those moves |
| 2ccfa0f | `--whole-pages`, 600 ms pauses | 8 | 11,652 | 171 | 840 | **2,097** | after those moves |
| 2a4eff6 | `rewrite` | 8 | 130,566 | 68 | 207 | 636 | |
| 2a4eff6 | `rewrite`, 55 ms pauses | 10 | 104,256 | 36 | 107 | 328 | |
| 2a4eff6 | `rewrite`, 80 ms pauses | 10 | **93,020** | 24 | 61 | 200 | the best that passed the time gates |
| 2a4eff6 | `--whole-pages`, 600 ms pauses | 10 | 10,402 | 293 | 1,065 | 1,773 | |
| 2a4eff6 | `--whole-pages`, 1,000 ms pauses | 10 | **9,467** | 16 | 70 | 721 | passed the time gates |
| 2a4eff6 | `dispatch` | 10 | 126,168 | 70 | 217 | 376 | 1.5 million shipments |
| 2a4eff6 | `route`, 2 threads a machine | 8 | 787 | 38 | 109 | 241 | none aborted |

"Early" is the code from just after slots began to move, before [the speed work](speed.md). Each commit drew other machines, and those from `906a485` to `2ccfa0f` were built with tracing of slow sections.
One more run of `rewrite` at `2ccfa0f` lost its result to a mistake in our script.

In **the faulty run**, the leader of a hot home fell silent 1.0 s after the start, and was killed and restarted 10 s later. The first slot began to move at 3.3 s. Then came a cut of the root's
leader, a pause, a power loss and another cut, a minute apart and all on machines that had been hot. It ran flat out, so it fails the p99 gate.

**Sections over 2 s.** The 2.30 s at `34d4ed8` was not traced. In the traced runs since, sections over 1 s came from our faults, from machines that fell silent for about a second by themselves, and from waiting
out a move (0.3 to 0.6 s) and then a queue. `--whole-pages` passes 2 s when it is offered more than the machines carry: commits then take up to 0.8 s, and a section queues behind several.
Nothing limits the bytes in flight yet.

**Before and after [the work on lost packets](lost-packets.md),** in turn on the same machines, with a restart before each run of 8 s:

| | flat out, sections/s | p99 ms | with 130 ms pauses, and 20% of one machine's packets lost for 10 s of 22 |
|---|---|---|---|
| `8ac362a` | 110,326; 101,807; 109,786; 113,514; 122,521 | 198 to 285 | 60,600/s, p99 130 ms, slowest **2,694 ms** |
| `cd5e502` | 108,858; 103,491; 92,251; 115,021; 110,433 | 212 to 352 | 59,966/s, p99 92 ms, slowest 578 ms |

The new code's mean is 5% lower, and its median 1%; these runs cannot tell that from noise. Without a fault, nodes took a link for lossy six times in the first run, which also loaded the data, and never after.

Twice, one machine and then all lost power under load. The 460,493 and the 804,019 sections acknowledged until then were all there.

**A machine** flat out at `746cc9e` is about 80% busy. In per cent of one core, the node and the program together take about 160 and the tunnel 135; it sends 76 MB and
17,000 packets a second. The node holds 3.3 GiB and the program 180 MiB. **The bottleneck** is the node's own thread on the slowest machine.

## FLEET
64 machines of 4 cores, each with a node and 625 threads; loading 64 GiB takes under a minute.

| commit | homes, cells | pause, ms | seconds | sections/s | p50 ms | p99 ms | slowest ms | |
|---|---|---|---|---|---|---|---|---|
| 7bb2e5c | 128, none | 0 | 15 | 144,023 | 134 | 2,998 | 11,456 | a [settling storm](bugs-real-machines.md), since fixed |
| 7bb2e5c | 128, none | 150 | 15 | 156,669 | 94 | 272 | 1,354 | |
| 7bb2e5c | 128, 8 | 100 | 15 | 241,288 | 60 | 161 | 728 | |
| 4d06270 | 64, 8 | 110 | 12 | 204,382 | 73 | 250 | 1,805 | other machines than the three above |
| 4d06270 | 64, 8 | 260 | 8 | 133,354 | 34 | 116 | 881 | |
| 4d06270 | 64, 8 | 400 | 300 | 88,063 | 39 | 116 | 832 | **the faulty run** |

Then came the work on [slow machines and stalled links](slow-machines.md). All of these have 128 homes and 8 cells, and each start drew other machines. The runs at `45b64b3` and
`4db9539`, and the trials on FUNNEL before `735cb3f`, were built from those changes with extra switches or tracing, in some cases before they were rebased.

| commit | pause, ms | seconds | sections/s | p50 ms | p99 ms | slowest ms | |
|---|---|---|---|---|---|---|---|
| 45b64b3 | 120 | 80 | 250,413 | 33 | 125 | 2,064 | settings changed every 5 s |
| 45b64b3 | 110 | 300 | 262,541 | 34 | 143 | 1,913 | faulty; links stalled |
| 23456c7 | 100 | 20 | 290,631 | 35 | 77 | 1,439 | |
| 23456c7 | 98 | 300 | 291,843 | 32 | 95 | 2,701 | faulty; three seconds had a section over 2 s |
| 23456c7 | 0 | 10 | 490,423 | 68 | 381 | 2,294 | flat out |
| 4db9539 | 98 | 70 | | | | 1,888 | four faults, traced to find the slow sections; stopped early, **not verified** |
| d98145e | 108 | 300 | 280,787 | 28 | 78 | 2,345 | faulty; over 2 s twice, each just after a machine had stalled for a second by itself |
| 34d4ed8 | 108 | 300 | **283,423** | 27 | 69 | 1,834 | faulty, and passed the gates. Its own faults cost 1.4 s at most; one more machine stalled and lost its homes |

A faulty run loses a machine each minute, for 10 s: a power loss, a cut of the root's leader, a pause, a power loss with the disk emptied, and another cut. The programs on
the two machines that lose power stay dead. These machines also stall by themselves, a few times a run and for up to a second, and the cluster then
replaces their leaders as it would any silent one's.

**A machine** at 300,000 a second is half idle. In per cent of one core, the node takes about 50, the program 42, and the tunnel most of the rest. It sends 80 to 110 MB and
12,000 packets a second. The node holds 3.3 GiB for 3 GiB of data, and the program 170 to 220 MiB.

**The bottleneck** is the p99 gate. One or two sections in a hundred conflict and run twice, so p99 is at least twice the median, and the median is ten hops of a paced round each. Flat out,
the slowest machines' node threads set the rate. The goals of 1,000,000 a second and no section over 0.5 s are far off: a silent leader alone costs 0.55 s.

## FUNNEL
12 homes on 12 machines of 8 cores, and 200 compute nodes of 50 threads on 50 machines of 2 cores; 16 GiB, one cell, commit 4d06270.

| nodes a machine | pause, ms | seconds | sections/s | p50 ms | p99 ms | slowest ms | |
|---|---|---|---|---|---|---|---|
| 4 | 60 | 10 | 69,786 | 62 | 221 | 547 | **not verified**: threads stopped on a full disk |
| 1 | 60 | 10 | 62,604 | 94 | 211 | 606 | |
| 1 | 220 | 120 | 35,134 | 52 | 103 | 981 | 13 compute nodes died in nine blows, and one paused for 10 s |

The last is shorter than a faulty run's five minutes. The first filled its disks: three nodes on one 8 GiB disk held 4 GiB, and each budgeted for its log and next checkpoint as if
the room were its own ([since fixed](shared-disks.md), and not run again on these machines). **A home's machine** is 60% idle at 35,000 a second, with the node's thread at about 85% of a core and 4.4 GiB; a compute machine is 78% idle.
That one thread relayed eleven twelfths of its compute nodes' traffic as well as leading its home. So each machine now runs two nodes, of which the first is only a gateway.

| commit | nodes a machine | pause, ms | seconds | sections/s | p50 ms | p99 ms | slowest ms | |
|---|---|---|---|---|---|---|---|---|
| d65a3ca | 2 | 200 | 1 | 42,676 | 33 | 75 | 139 | |
| d65a3ca | 2 | 62 | 10 | 85,112 | 50 | 166 | 405 | 24,000 packets a second allowed |
| d65a3ca | 2 | 62 | 10 | 95,062 | 40 | 92 | 343 | 12,000 |
| d65a3ca | 2 | 52 | 8 | 102,005 | 44 | 91 | 243 | 16,000 |
| 0606474 | 1 | 54 | 8 | 82,793 | 55 | 236 | 891 | 12,000, as from here on |
| 735cb3f | 2 | 52 | 8 | 112,420 | 35 | 75 | 655 | |
| 735cb3f | 2 | 49 | 300 | **107,824** | 35 | 90 | 1,437 | 25 compute nodes killed, one every 11.5 s, and one paused for 10 s |

The last had no election. While the data was being loaded there were three, one of them for a disk that stood still. **A home's machine** is 63% idle: the gateway takes 25% of a core
and 64 MiB, the home's node 75% and 4.5 GiB, and it sends 170 MB and 19,000 packets a second. A compute machine is 70% idle. **The bottleneck** is the one thread of the tunnel on the
homes' machines: more packets lengthen its queue, and fewer lengthen the gateway's rounds.

## THOUSAND
250 machines of 1 core, each with 4 nodes and 4 compute nodes (four lanes of one process, with 160 threads); 250 homes, 16 cells,
commit 13bddfe, 7,000 packets a second allowed. Loading 64 GiB took 2.5 minutes.

| pause, ms | seconds | sections/s | p50 ms | p99 ms | slowest ms | |
|---|---|---|---|---|---|---|
| 400 | 15 | 30,293 | 487 | 6,324 | 18,473 | overloaded; 227 [false hand-overs](bugs-real-machines.md) |
| 3,200 | 300 | 11,779 | 168 | 436 | 5,421 | faulty: two power losses, two cuts, a pause |

A first attempt gave no result, because five machines never got the program and a new cluster needs all of its nodes once.

In the faulty run the rate held through every fault. The 5.4 s section came as the run began; later ones reached 2.3 to 2.9 s three
times. So it **fails both time gates**, at a tenth of the target's rate.

A machine was 100% busy in both runs: 28% went to its host, 41% to the tunnel, and 24% to Holdfast. We had planned for 25 to 40 us a packet, and here 5,000 a second filled the core.
One core is now allowed 2,000 ([how we chose](slow-machines.md#one-core)), and a program's timers grow with the time that commits take.

| commit | pause, ms | seconds | sections/s | p50 ms | p99 ms | slowest ms | |
|---|---|---|---|---|---|---|---|
| f7aec85 | 3,200 | 300 | 11,953 | 130 | 250 | 2,085 | two power losses, a cut of the root's leader, and a pause; a fifth fault came too late |

That still **fails both time gates**. One second had a section over 2 s, with no fault or election near; around the faults the slowest took 1.87 s. Three more homes changed leader with no fault of ours.
Quiet links that stall are gone round since, and two other causes of slow sections are fixed, but THOUSAND has not been run again.

**A stand-in** has been run: 60 such machines in 2 cells, so that each gateway still has 30 neighbours and a letter makes as many hops; 60 homes, 15 GiB, and the same load for each machine.
It cannot show what four times as many machines that stall by themselves would do.

| commit | pause, ms | seconds | sections/s | p50 ms | p99 ms | slowest ms | |
|---|---|---|---|---|---|---|---|
| 906a485, with tracing | 3,200 | 300 | 2,853 | 83 | 134 | 999 | two power losses, one with the disk emptied, two cuts and a pause; one more home changed leader with no fault of ours |

**A machine:** each node with a replica holds 310 to 350 MiB, for 262 MiB of data. Under a light load, with 2,000 packets a second, the core is a third busy as the machine itself sees it.
**The bottleneck** is packets: thirty neighbours at 2,000 a second make a round of 17 ms, and a section waits for eight or nine. On 32 such machines the rate could be raised to 380 a second each, at a mean of 230 ms, and the
mean was under 50 ms only at 19 a second. We know of no design that passes the gate on these machines at a useful rate. Next would be a grid of three dimensions, which on paper is a third quicker.

**In the simulator,** 1,000 machines lose a whole cell with the root's leader in it: every promise held, and the slowest section took
0.65 s. The root's leader answers 5,200, 9,100 and 14,000 times a second at 16, 64 and 250 machines ([journal](cells.md)).

## On paper: 2 TB on 64 large machines
From the costs above, not measured. Take 64 cores, 192 GiB, a 1 TB NVMe disk and 25 Gbit/s each.

| | measured | for each machine at 1,000,000 sections/s |
|---|---|---|
| data | a node needs 1.08 times its data, plus its budget | 94 GB of replicas; 120 GB with 2 GiB of budget for each of 8 nodes |
| CPU | 200 us a section in Holdfast with cells, without the tunnel | 15,600 sections/s: 3 cores. One node's thread carries about 7,000, and half of that with short rounds, so run 8 nodes |
| network | 21 KB a section with cells | 330 MB/s each way, a tenth of the link |
| disk | 14 KB a section, checkpoints included | 220 MB/s; 94 GB of checkpoints and up to 380 GB of log |
| restart | 3 GiB and its log in 6 to 9 s | 8 nodes replay side by side, so the disk sets it: about 3 minutes at 3 GB/s. `--log-limit` at once the data makes it 1 minute, for twice the writes |
| an empty disk | 3 GiB in 45 s, throttled | 13 GB a node, side by side: about 3 minutes |

Use 448 homes of 4.5 GB (the first node of each machine is its gateway), so that a checkpoint or a copy stays small. Conflicts
fall with 32 times the data under the same threads, so retries should leave p99. What we have not tried at that size: a home of
a million pages, whose page table doubles in one step on the node's thread; and a backup of more than one machine's data under load.
