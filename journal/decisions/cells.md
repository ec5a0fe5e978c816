# Cells: batching and control traffic at a thousand nodes

## The problem
On real machines a packet costs 25-40 us of CPU over both ends, and a section about 250 us apart from packets. A section
of `rewrite` is some 36 messages to and from 7 homes. With 1,000 compute nodes and hundreds of homes, no two of them share
a packet: the simulator counted 55 packets a section on 172,000 links, before TCP's acknowledgements. The root's leader
answered 138,000 times a second, once for each section and more.

## Three answers
| | how | |
|---|---|---|
| fewer, larger homes | `--homes`, one for each machine instead of one for each node | helps Raft only; used as well |
| one link for each pair of machines | `--cells 1`: a gateway on each machine, linked to all the others | best for a dozen machines |
| a grid | `--cells 16`: a gateway is linked to its row and column | chosen from 48 nodes on |

The second is the grid with one row, so it cost no code of its own and there is nothing of it to remove.

**In the simulator** (`traffic_by_size_and_design`): 4 nodes and 4 compute nodes a machine, 500 sections/s a machine, a home
for each machine, 0.5-1 ms one way, rounds paced at 12,000 packets/s. It counts no acknowledgements, and CPU is free.

| machines | links by | packets between machines, a section | bytes | links | root's answers/s | p50 / p99 ms |
|---|---|---|---|---|---|---|
| 16 | process | 51.5 | 13,650 | 1,330 | 9,056 | 10 / 15 |
| 16 | grid | 21.2 | 18,476 | 211 | 5,166 | 17 / 26 |
| 64 | process | 53.2 | 14,228 | 17,439 | 35,886 | 15 / 34 |
| 64 | grid | 22.5 | 20,565 | 1,088 | 9,106 | 22 / 33 |
| 250 | process | 55.0 | 14,745 | 172,440 | 137,690 | 14 / 28 |
| 250 | machine | 29.6 | 15,411 | 33,625 | 92,963 | 59 / 125 |
| 250 | grid | 22.8 | 21,770 | 6,175 | 13,966 | 31 / 66 |

With one cell, the one relay is the root's leader here, and its count is of the answers that it hands out. The rows for
1,000 homes were stopped for time. These rows are from before gateways were spared replicas (below).

**On real processes** (`bench/crowd`): a network namespace for each machine, logs in memory. The host's 32 cores had a load
average of 55-130 from other work, so the counts are good, CPU is rough, and latency only ranks. A packet costs far less
here than between real machines. Packets include acknowledgements. Two figures are two runs. All runs were verified.

| 64 machines, 256 + 256 processes, 8,000/s | packets a section | connections | CPU us | p50 / p99 ms |
|---|---|---|---|---|
| links by process, 64 homes | 115, 112 | 40,920, 40,060 | 2,698, 2,685 | 82 / 311, 50 / 178 |
| links by machine, 64 homes | 65 | 2,979 | 2,696 | 28 / 104 |
| grid, 64 homes | 72, 61 | 1,346, 1,301 | 2,688, 2,517 | 28 / 77, 42 / 119 |
| grid, 256 homes | 50, 55 | 1,464, 1,515 | 2,533, 2,807 | 132 / 709, 112 / 528 |

That is a quarter of the target's load for each machine, and the pacer spends its allowance on latency when it can. So the
next table loads each gateway with 30 neighbours and 500 sections/s, as at 250 machines, though with one hop and not two.

| 31 machines in one cell, 15,500/s | packets a section | CPU us | p50 / p99 ms |
|---|---|---|---|
| 12,000 packets/s allowed | 25.4 | 1,017 | 18 / 37 |
| 8,000 | 16.4 | 800 | 33 / 80 |
| fixed rounds of 3 ms | 20.5 | 851 | 31 / 69 |
| 12,000, and the gateway holds no home | 27.8 | 1,203 | 16 / 34 |

| 200 compute nodes on 12 homes, 25,000/s offered | served | packets | connections | CPU us | p50 / p99 ms |
|---|---|---|---|---|---|
| links by process | 20,446 | 44.2 | 2,456 | 1,082 | 741 / 2,097 |
| one cell | 24,996 | 10.4 | 442 | 663 | 28 / 74 |
| one cell, 4 nodes a machine, the gateway holds no home | 25,024 | 11.4 | 536 | 733 | 19 / 50 |

Sparing the gateway (dd8a930) costs some CPU, and spreads a machine's work over its cores, which is what one node's one
thread could not do.

Weighed on paper only: a few dedicated relays (each would need several cores), compute nodes linked straight to their row
(four times the links, and nearly as many packets as without relays), and three dimensions (16 neighbours, but 2.5 hops).

## The loser: holding parcels for a fixed gap
The first version (bbc6834, removed in b762c5d) let a gateway send only every 120 us times its neighbours. It was wrong twice.

- It filled the parcels but not the log: each arriving parcel made a round, an entry and a flush. At 250 machines that was
  32.3 packets a section and 38 / 90 ms, against 22.8 and 31 / 66 with paced rounds.
- It cost as much time under a light load. At 1,000 machines the gap was 7.4 ms, and the queue that a failover left on a
  few hot registers took too long to drain: the test of a lost cell **failed** with a section of 2.99 s. With the pacer,
  which waits only for packets actually sent, the same workload's slowest took 0.66 s.

## Faults
Each hop watches only its own links, with the parcels as heartbeats. Falling back end to end, straight to the root or the
home, was rejected on paper: a root's election would make 2,000 processes shake hands with its five one-core machines at
once. Settling goes through the grid for the same reason. Raft does not, so that no election depends on a third node.

- 1,000 simulated machines in 32 domains lose one, with the root's leader and 32 compute nodes: every promise that the run
  exercises held, and the slowest section took 0.66 s. At 256 machines, which every test run has, it was 0.61 s.
- 36 machines of real processes: one is cut off (root's leader, relay), then a gateway is paused, then killed. Slowest 0.91 s.
- 1,000 nodes and 1,000 compute nodes on the one host, at 2,000/s: healthy in 10-13 s, verified, 7,154 connections. Idle, a
  node used 0.8% of a core. `status` took 0.7 s. The host was overloaded, so the p50 of 169 ms says little.

Bugs that the simulator found in the cells, all of them stalls:

- A gateway offered itself only if it heard half its neighbours. With three machines in two cells and one dead, nobody did, and
  compute nodes stayed longest on the dead one (10 of 1,500 seeds, up to 9 s). Hearing the root now suffices.
- A root's leader that was cut from the nodes still heard itself, and kept its compute nodes for 1.1 s (sections of 1.7 s).
- A node that was cut from its only neighbour got requests by a detour, and sent its answers into the cut (1 of 6,000 seeds,
  3.2 s). It now takes any node that it hears.
- A new epoch sent a compute node back through the removed gateways, for long enough to be fenced again.

After the last fix, 12,000 seeds with cells in every one (`holdfast-sim --cells`) passed; the slowest section under a single
fault took 1.66 s.

## What still grows with the cluster
- The root's messages grow with the cells, but their **bytes** with the processes: each beat and report is inside.
- A view has an entry for each node, slot and epoch, and every process keeps one. Joiners get changes and not copies, now
  for the last 4,096 changes instead of 512, and the root sends those itself. After that, it sends each joiner a whole view.
- A home keeps a mark for each home, and a pulse names every laggard. A long reader that widens its cache asks every home.
- `status` dials every node.
- A hot line changes hands once in two round trips, and through the grid those are two to three times as long.

The benchmark itself was the worst: its 1,000 parts queued on one line for their seats, and all beat on one home. A run
took 162 s from attaching to the report, and takes 32 s now.

## A hot home's traffic
One home, 4,000 sections/s from 200 threads, no cells, in the simulator: 7.0 messages and 6,308 replicated bytes a section
from 4 compute nodes, and 7.6 and 6,141 from 200. A commit sends nothing to any other compute node. The one thing that can
differ is that a compute node with few commits under way asks the three replicas for direct reports, which is at most 3 more.

## On real machines
We first switched cells on from 100 nodes, guessing that 64 machines could still fill direct links. They could not. On FLEET
(shared virtual machines) direct links gave 157,000 sections a second at a median of 94 ms, with 30,000 packets a second
leaving each machine; 8 cells gave 241,000 at 60 ms, with 7,500, although the bytes doubled. The two runs had different pauses
between sections (150 and 100 ms), and direct links flat out never passed 237,000 in any second. Cells now start at 48 nodes.
The rest is in [journal/runs/scale.md](../runs/scale.md).
