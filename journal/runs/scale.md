# Runs on many machines

The story of the runs of 2027-01-04, as told at the time. [Performance](../../docs/reference/performance.md) has the present figures.

Every figure here is from **shared virtual machines** (AMD EPYC), whose speed differs by up to a factor of two from one to
the next and from hour to hour. Their network is a tunnel that runs on the machines' own cores, so a packet costs far more than
on real hardware. The set-ups and gates are in [workloads.md](../../bench/workloads.md). Every run is in [bench/results](../../bench/results), and each was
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
`bench/fleet` starts the machines of a cluster file and merges one benchmark across them. Without it, on machine `I` of `N`:

    holdfast node --cluster cluster.toml --dir DIR --memory-budget 1GiB
    holdfast bench rewrite --cluster cluster.toml --data 64GiB --threads 625 --think-ms 400 --seconds 300 --part I/N --run NAME --json

## The cost of replication
Six machines, 12 homes, and a program on a seventh that offers 300 sections a second. Rounds of 3 s, in turn. The figures are of the commit call, in ms.

The runs are those of `2ccfa0f` in [replication.csv](../../bench/results/replication.csv).

We do not count the first two rounds: gigabytes had just been deleted on those disks. Earlier, on other machines, at `746cc9e`:

The runs are those of `746cc9e` in [replication.csv](../../bench/results/replication.csv).

One earlier round, on three machines at an earlier commit, gave 2.56, 3.74 and 3.71 ms: no gain from reporting.
[The journal](../decisions/follower-reports.md) says why both ways stay.

## RACK
16 machines of 4 cores, each with a node and 625 threads; 32 homes, 16 GiB.

The runs are those of RACK in [scale.csv](../../bench/results/scale.csv).

"Early" is the code from just after slots began to move, before [the speed work](../decisions/speed.md). Each commit drew other machines, and those from `906a485` to `2ccfa0f` were built with tracing of slow sections.
One more run of `rewrite` at `2ccfa0f` lost its result to a mistake in our script.

In **the faulty run**, the leader of a hot home fell silent 1.0 s after the start, and was killed and restarted 10 s later. The first slot began to move at 3.3 s. Then came a cut of the root's
leader, a pause, a power loss and another cut, a minute apart and all on machines that had been hot. It ran flat out, so it fails the p99 gate.

**Sections over 2 s.** The 2.30 s at `34d4ed8` was not traced. In the traced runs since, sections over 1 s came from our faults, from machines that fell silent for about a second by themselves, and from waiting
out a move (0.3 to 0.6 s) and then a queue. `--whole-pages` passes 2 s when it is offered more than the machines carry: commits then take up to 0.8 s, and a section queues behind several.
Nothing limits the bytes in flight yet.

**Before and after [the work on lost packets](../decisions/lost-packets.md),** in turn on the same machines, with a restart before each run of 8 s:

The runs are those of `8ac362a` (before) and `cd5e502` in [scale.csv](../../bench/results/scale.csv).

The new code's mean is 5% lower, and its median 1%; these runs cannot tell that from noise. Without a fault, nodes took a link for lossy six times in the first run, which also loaded the data, and never after.

Twice, one machine and then all lost power under load. The 460,493 and the 804,019 sections acknowledged until then were all there.

**A machine** flat out at `746cc9e` is about 80% busy. In per cent of one core, the node and the program together take about 160 and the tunnel 135; it sends 76 MB and
17,000 packets a second. The node holds 3.3 GiB and the program 180 MiB. **The bottleneck** is the node's own thread on the slowest machine.

## FLEET
64 machines of 4 cores, each with a node and 625 threads; loading 64 GiB takes under a minute.

The runs are those of FLEET at `7bb2e5c` and `4d06270` in [scale.csv](../../bench/results/scale.csv).

Then came the work on [slow machines and stalled links](../decisions/slow-machines.md). All of these have 128 homes and 8 cells, and each start drew other machines. The runs at `45b64b3` and
`4db9539`, and the trials on FUNNEL before `735cb3f`, were built from those changes with extra switches or tracing, in some cases before they were rebased.

The runs are those of FLEET from `45b64b3` on in [scale.csv](../../bench/results/scale.csv).

A faulty run loses a machine each minute, for 10 s: a power loss, a cut of the root's leader, a pause, a power loss with the disk emptied, and another cut. The programs on
the two machines that lose power stay dead. These machines also stall by themselves, a few times a run and for up to a second, and the cluster then
replaces their leaders as it would any silent one's.

**A machine** at 300,000 a second is half idle. In per cent of one core, the node takes about 50, the program 42, and the tunnel most of the rest. It sends 80 to 110 MB and
12,000 packets a second. The node holds 3.3 GiB for 3 GiB of data, and the program 170 to 220 MiB.

**The bottleneck** is the p99 gate. One or two sections in a hundred conflict and run twice, so p99 is at least twice the median, and the median is ten hops of a paced round each. Flat out,
the slowest machines' node threads set the rate. The goals of 1,000,000 a second and no section over 0.5 s are far off: a silent leader alone costs 0.55 s.

## FUNNEL
12 homes on 12 machines of 8 cores, and 200 compute nodes of 50 threads on 50 machines of 2 cores; 16 GiB, one cell, commit 4d06270.

The runs are those of FUNNEL at `4d06270` in [scale.csv](../../bench/results/scale.csv).

The last is shorter than a faulty run's five minutes. The first filled its disks: three nodes on one 8 GiB disk held 4 GiB, and each budgeted for its log and next checkpoint as if
the room were its own ([since fixed](../decisions/shared-disks.md), and not run again on these machines). **A home's machine** is 60% idle at 35,000 a second, with the node's thread at about 85% of a core and 4.4 GiB; a compute machine is 78% idle.
That one thread relayed eleven twelfths of its compute nodes' traffic as well as leading its home. So each machine now runs two nodes, of which the first is only a gateway.

The runs are those of FUNNEL from `d65a3ca` on in [scale.csv](../../bench/results/scale.csv).

The last had no election. While the data was being loaded there were three, one of them for a disk that stood still. **A home's machine** is 63% idle: the gateway takes 25% of a core
and 64 MiB, the home's node 75% and 4.5 GiB, and it sends 170 MB and 19,000 packets a second. A compute machine is 70% idle. **The bottleneck** is the one thread of the tunnel on the
homes' machines: more packets lengthen its queue, and fewer lengthen the gateway's rounds.

## THOUSAND
250 machines of 1 core, each with 4 nodes and 4 compute nodes (four lanes of one process, with 160 threads); 250 homes, 16 cells,
commit 13bddfe, 7,000 packets a second allowed. Loading 64 GiB took 2.5 minutes.

The runs are those of `13bddfe` in [scale.csv](../../bench/results/scale.csv).

A first attempt gave no result, because five machines never got the program and a new cluster needs all of its nodes once.

In the faulty run the rate held through every fault. The 5.4 s section came as the run began; later ones reached 2.3 to 2.9 s three
times. So it **fails both time gates**, at a tenth of the target's rate.

A machine was 100% busy in both runs: 28% went to its host, 41% to the tunnel, and 24% to Holdfast. We had planned for 25 to 40 us a packet, and here 5,000 a second filled the core.
One core is now allowed 2,000 ([how we chose](../decisions/slow-machines.md#one-core)), and a program's timers grow with the time that commits take.

The runs are that of `f7aec85` in [scale.csv](../../bench/results/scale.csv).

That still **fails both time gates**. One second had a section over 2 s, with no fault or election near; around the faults the slowest took 1.87 s. Three more homes changed leader with no fault of ours.
Quiet links that stall are gone round since, and two other causes of slow sections are fixed, but THOUSAND has not been run again.

**A stand-in** has been run: 60 such machines in 2 cells, so that each gateway still has 30 neighbours and a letter makes as many hops; 60 homes, 15 GiB, and the same load for each machine.
It cannot show what four times as many machines that stall by themselves would do.

The runs are that of the stand-in in [scale.csv](../../bench/results/scale.csv).

**A machine:** each node with a replica holds 310 to 350 MiB, for 262 MiB of data. Under a light load, with 2,000 packets a second, the core is a third busy as the machine itself sees it.
**The bottleneck** is packets: thirty neighbours at 2,000 a second make a round of 17 ms, and a section waits for eight or nine. On 32 such machines the rate could be raised to 380 a second each, at a mean of 230 ms, and the
mean was under 50 ms only at 19 a second. We know of no design that passes the gate on these machines at a useful rate. Next would be a grid of three dimensions, which on paper is a third quicker.

**In the simulator,** 1,000 machines lose a whole cell with the root's leader in it: every promise held, and the slowest section took
0.65 s. The root's leader answers 5,200, 9,100 and 14,000 times a second at 16, 64 and 250 machines ([journal](../decisions/cells.md)).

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
