# The slowest machine, and the link that stalls

Figures are from shared virtual machines, and most were taken once. "Over" is the share of sections that took more than 100 ms,
which the gate allows to be 1%.

## The problem, and our wrong guess
FLEET ran 241,000 sections a second at a median of 60 ms, and no run passed the p99 gate. We blamed the grid's hops, and
planned a thread for relaying. But on RACK, at FLEET's load for each machine, the way that letters take made no difference:

| 16 machines, `8303767` | sections/s | p50 ms |
|---|---|---|
| a grid of 4 cells | 57,579 | 48 |
| one link for each pair of machines | 57,979; 57,989 | 49; 48 |
| one for each pair of processes | 56,307 | 51 |

A ping took 1.3 ms. So we timed every stage, for each machine, in a build that was not kept:

| in ms | the quickest machine | the two slowest |
|---|---|---|
| a round, without its wait, as a letter meets it | 0.5 | 6 |
| from a prepare to its majority | 4.2 | 13 and 15.5 |
| a stamp, for the program on that machine | 3.4 | 19 and 21 |
| the node's thread runs / waits for a core | 39% / 8% | 58% / 38% |

Those machines were only 1.5 times slower, and a fifth idle. But a thread that runs or waits 96% of the time has rounds ten times as long, and a
section meets some thirty machines. **The median is set by the slowest machine's one thread.** A little relief there does a lot.

## What helped
In the order in which they went in. The first two were measured only together: with them, FLEET's mean was 44 ms at 244,000 a second.

1. Less work for each section, [in the node](node-cpu.md) and [in the program](program-cpu.md).
2. **A shortest round.** Loops with few peers were not paced, and a lane with its one gateway ran 4,500 rounds a second. A round now counts as 8 packets.
   The second thread that wrote a busy node's packets (`27cde28`) held them for a round more just where rounds were longest, and is gone.
3. **Going round corners that lag** (`cells/laggards.rs`). It also takes a fifth of the bytes off a slow machine: 66 MB/s against 80.
4. **Going round links that stall** (`cells/receipts.rs`). See below.

One run on FLEET, with settings changed every 5 s and 120 ms between a thread's sections (`45b64b3`):

| | sections/s | mean ms | over |
|---|---|---|---|
| corners that lag are used | 244,100 | 43.9 | 1.6% |
| they are avoided | 254,500 | 37.4 | 0.2% |
| the same, 15 s later | 258,600; 260,800; 257,400 | 34.7; 33.2; 35.2 | 0.5; 0.0; 1.5% |
| nodes have nine times the CPU weight | 258,600; 254,500; 256,600 | 34.4; 35.7; 35.6 | 1.0; 1.1; 1.3% |
| and 18,000 packets a second instead of 12,000 | 262,100 | 32.2 | 1.2% |
| and 8,000 | 253,700 | 37.6 | 0.0% |
| and no corners at all: 63 links, 20,000 packets | 216,200; 211,300 | 64.9; 69.6 | 3.5; 4.0% |

The weight did nothing there, but on a RACK with one sick machine it took "over" from 24% to 8%, and from 12% to 3%. The systemd unit sets it. The
figures in [journal/runs/scale.md](../runs/scale.md) are without it.

## What did not
- **A thread, or process, for relaying.** With a second node on each RACK machine as its gateway the mean was 69 to 71 ms, beside 59 to 78 without. On four
  busy cores, a second thread waits for a core too. On FUNNEL's eight it is worth having: 95,000 to 102,000 a second against 83,000.
- **Real-time priority** for the node and the lane starved the machine's network instead: pings took 13 ms, and the median rose from 44 to 83 ms.
- **More packets.** FUNNEL's gateways at 24,000 a second gave 85,000 sections at a p99 of 166 ms, and at 12,000 gave 95,000 at 92 ms (the lanes' allowance fell too, from 6,000 to 4,000).
  So the allowance stops growing at four cores.
- **Pacing every cluster that spans machines.** We thought it free. On BOX's bridge it cost a fifth: 38,440, 48,551 and 55,907 a second, against 54,682, 61,820 and 68,257 with no pacer.
  Since `2abf753` a loop with few peers is paced only in a cluster with cells.

## Links that stall
FLEET's first faulty run since then made 262,541 a second at a median of 34 ms, and still failed: p99 was 143 ms. Every other second, some thousand sections took
0.3 to 1.9 s, with no fault near. No machine had paused. But 13 of 192 three-second pings, each over one link, had met a delay of 27 to 673 ms: a link
stalls now and then, in steps that look like a retransmission timeout's. Among 448 links, one always has. Heartbeats notice after 350 ms, when it is mostly over.

Now each parcel echoes the last one heard, and a gateway keeps its letters until their echo. After 20 ms without one it sends them again by another way, and
those that follow too. Three things had to be true for that to be harmless:

- A home takes an epoch's prepares only in rising order. So *all* letters that may not have arrived go again, ahead of the new ones; and a link with over a
  megabyte on its way is left alone, or small prepares would always overtake a large one.
- A repeated prepare used to be answered "unsure", which sends its coordinator to the witness. If the try is open, the repeat now gets no answer.
- When the far *node* has stalled, every way to it stalls. A letter therefore sidesteps once only.

With that, p99 in a faulty run fell from 143 ms to 95, at 291,843 a second. Quiet links were left out at first, since their echoes would need packets of their own. THOUSAND then had
sections of 1.2 to 2.1 s with no fault near, so a quiet link now waits for two heartbeats' echoes instead.

Chaos found what this costs. With 20% loss at one gateway a section took 2.006 s, and one compute node's way to one home was slow throughout. A sidestep could lead *through* the
lossy gateway; it no longer can (`735cb3f`). That was not enough: the same seed later gave 3.56 s, for [other reasons](../runs/after-effects.md).

## The last few sections
That run passed the p99 gate and failed the other: three of its seconds had a section of 2.1 to 2.7 s, among 88 million. The simulator, with the same faults on 25 machines, never passed 0.6 s; the tail needs
more sections than it can run. So we traced every slow section on FLEET itself. None had one long wait. Each had three or four in a row, of about 0.6 s:

| the wait | why | now |
|---|---|---|
| for a claim that nobody wanted | it was made by a late copy of a read, or its compute node had died, and it lasted 600 ms | a claim that is never renewed lapses in 250 ms |
| for a machine that was sending a copy | 150 MiB/s on top of its load, on a network that carries about 200; its links stalled | 70 MiB/s between machines, so an empty disk takes 45 s instead of 24 |

The next run's own faults cost 1.62 s at most. But twice a machine stalled for a second by itself, and 1.3 s *after* it woke a section ended at 2.3 s. That fits [the patience](overload.md) that grows with slow commits:
hundreds of them end together, the mean leaps to a second, and the next prepares are given a second longer to settle. The mean may now only triple in 250 ms, and an unanswered read is repeated
every 400 ms instead of ever more rarely. That cause is inferred, not traced. The run after it passed every gate, with a stall of that kind in it: 283,423 a second, p99 69 ms, slowest 1.83 s (`34d4ed8`). That is one run, and little slack.

## Giving up homes: built, and removed
Leading is half of a machine's bytes, and a slow follower holds up nobody. So with cells, a leader whose rounds stayed over 4 ms, and 2.5 times a follower's, handed over.
The code is `replica/relief.rs` at `8f73d7a`, and `906a485` removes it.

**We never showed that it helps.** It was built for a RACK machine that managed 107 rounds a second while the others did 1,400, and we never drew such a machine again. With one node squeezed
to a third of a core it did not fire, and the rate held without it (p99 138 ms). On FLEET it fired twice while the data was being loaded, and never in the measured run. It did weaken a promise, that load alone causes no election.

At first 1.5 ms was enough. That made a dozen hand-overs in a faulty run, mostly of nodes that were busy for a moment, and one restarted a copy.

The first version rested for five minutes. One bad spell then shaped the rest of a run, and homes were pushed along the ring, so the first rest became 20 s.

## One core
On 32 machines of one core, each gateway with 31 neighbours as on THOUSAND, the host stops a machine for some 30 ms whenever the machine and its network together
exceed their core. Mean latency in ms, by the allowance of packets a second (`d22054d`):

| sections/s for each machine | 1,200 | 1,500 | 2,000 | 3,000 | 4,500 or 5,000 |
|---|---|---|---|---|---|
| 19 | 89 | | 66 | 46 | 49 |
| 61 | 194 | | 114 | 121 | 138 |
| about 220 | 249 | | 175 | 198 | 251 |
| about 360 | | 228 | 235 | 285; 267 | 342 |

So one core gets 2,000. That is a round every 19 ms, and a section waits for about nine. On paper, a grid of three dimensions would make it twelve rounds of 10 ms: a third
less, and still over the gate. We did not build it.
