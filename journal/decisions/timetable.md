# A timetable in place of the pacer

[crates/core/server/cluster.md](../../crates/core/server/cluster.md#the-timetable) has the design. The runs are in [scale.csv](../../bench/results/scale.csv). Each lasted 6 s, was made once, and was verified.

## The problem
A section on a large cluster waited out eight or nine paced rounds at random phases. The pacer put a node's whole loop to sleep, so a gateway was deaf meanwhile, and its allowance was a table by cores with an environment
variable behind it. A model and a prototype had promised 1.3 times less latency on FLEET, and 1.9 times on machines of one core.

## The trial on FLEET
One build with switches that changed during the sitting, on one draw of 64 machines. It was a slow draw: `ade43b5`, which has carried 283,000 a second within the gates, failed them at 145,000. Its hosts took up to 40% of a machine's cores away.

| | pauses of 220 ms: sections/s, p50, p99 | of 80 ms, which is overload | nearly idle: p50 |
|---|---|---|---|
| `ade43b5` | 145,300; 52; 116 | 226,200; 79; 322 | 23.4 |
| the pacer, in today's code | 144,500; 54; 115 | 95,100; 160; 2,212 | |
| two dimensions, period 2 ms, entries not on the timetable | | 171,900; 105; 1,745 | 23.7 |
| **two dimensions, period 5 ms** | **148,900; 47; 88** | 208,300; 100; 293 | |
| one dimension, period 6 ms | | 78,500; 180; 2,572 | |
| one dimension, each at its own phase | | 165,700; 140; 528 | |

The timetable took a quarter off the p99, with a quarter fewer packets, for a tenth more CPU in the node. The rows in overload say little about pacing: in those with a p99 of seconds, slow machines handed their homes on until
their neighbours were swamped too ([peer-estimator](peer-estimator.md)).

**One dimension lost.** On paper it saves a hop and a third of the bytes, and the model had it ahead at high rates. But it sent twice the packets of the grid, and packets are what these machines are short of. `4614172` has it, with the switches.

**Idle, nothing was gained,** since the hops themselves took the time. At 9,500 sections a second a machine sent 9,000 packets, nearly each with one envelope, so the second hop only doubled them. That led to shortcuts: under such a load envelopes go straight to their machine.

## Choices
- **The clock.** Each message batch shows its sender's clock, and a receiver that is behind catches up. Neighbours then differ by at most the quickest packet's delay, and a restarted node is in step after one packet. We weighed correcting by half a round trip,
  but the echo is held for a period, and a machine that is late in one direction would be put far out. Wall clocks would need time servers that agree within a fraction of a millisecond.
- **The period** must be the same everywhere, or phases mean nothing. So the root chooses it, as the median of the gateways' wishes. Packets alone would have given FLEET 1.5 ms, and the trial preferred 5, since a step must leave time for a hop. Hence one round trip is added.
- **The cost of a packet** is measured as the processor time of a write: 10 us on these machines. The factors from that to an allowance are fitted to the old table, and so to this one network. On a real network card they are probably too cautious. It would cost about a millisecond a period there.
- **The dimensions are fixed at `init`.** Changing them as costs change would need a limit on hops, since gateways would disagree for a while.
- **Programs, and clusters without cells, keep the pacer,** now with the measured allowance. They pass on nobody's messages, so their sleep delays only themselves.

## On 64 machines of one core
With 256 nodes and 4 GiB, on a draw where `ade43b5` left a seventh of the core idle at the lightest load. An earlier draw had given it half these latencies.

| | 3,200 a second: p50, p99 | about 10,000 a second |
|---|---|---|
| `ade43b5`, 8 x 8 | 160; 330 | 10,600; 202; 565 |
| 8 x 8 | 146; 455 | 9,400; 287; 1,319 |
| 4 x 4 x 4 | 127; 313 | 9,100; 322; 1,016 |
| the same with a period of 12 ms; of 25 | | 10,100; 227; 778 and 10,600; 203; 545 |
| the same with one lane in each program instead of four | | 10,900; 175; 500 |

**Under load it was worse than the pacer.** We had expected waiting to be the limit, and on these machines it was the core. A gateway that always listens passed each arriving packet on to its own machine's processes at once, and each of those woke. Links within a machine now
leave once in each step. Needless hand-overs also disturbed the first runs after each start.

## A period lost to stamps
The simulator had a median of 5.3 periods where the design says 4.4. A relay's ask and the root's answer each waited for their link's step, so stamps came a period after the reads. Those two messages now leave at once, and the median is 4.7 periods. All the runs above had that delay.

## The code itself on FLEET
At `4135355`, on a draw that was slower still. **It shows no gain that we can claim, and the targets are missed:** 1.5 times the rate of `ade43b5` within the gates, and an idle median of 8 ms. Neither version passed the p99 gate at any rate that we tried under load.

| | pauses of 220 ms | of 80 ms | nearly idle: p50 | of a core, taken by the hosts (median) |
|---|---|---|---|---|
| the timetable, first | 142,100; 58; 124 | 211,800; 99; 274 | 30, and later 44 | 5 to 20% |
| `ade43b5`, twenty minutes later | 114,300; 121; 295 | 151,500; 168; 471 | 44 | 56 to 66% |

The hosts grew busier meanwhile, which may explain all of the difference. What the sitting does show is that overload no longer cascades: its slowest section took 1.0 s.
Whether shortcuts opened in the idle runs was not recorded. The allowance there may have been too small for them.

**The faulty run broke the 2 s bound,** with 3.85 s. Its five faults themselves cost 1 s at most. The slow sections came when the root's former leader was joined again after ten seconds. It caught up on seven groups at once, and for three seconds
heard its leaders half a second late. One of those senders was judged to limp, and the root's new leader, another sender, inherited its homes. Reads at all homes then waited 1.2 s, we believe for stamps. The run does not show whether the pacer had been hiding this.

Raft's window was 256 appends, which is a few megabytes of a follower that keeps up, but 64 MiB of one that is behind. So each leader put its whole backlog on the link at once, ahead of heartbeats and of the grid's envelopes. No test had had a
return under load on links of limited width. Staged so in the simulator, the others' slowest section took 1.39 s. With a window of four appends for a follower that is far behind it takes 0.40 s, and their rate is a fifth higher. The price is that a
backlog travels at 1 MiB a round trip for each group. Keeping a node out of the grid until it has caught up was not tried.

Not run with the timetable: THOUSAND, FUNNEL, `--hot-homes`, and machines of one core since links within a machine keep to the steps.

## A bug that it uncovered
The router's list of removed nodes had always been empty: it was filtered from a list that leaves those out. An added node had hidden that, since it too made the grid count as having gaps. Once added nodes joined the grid, an existing test
failed with a section of 4 s. A removal without an addition had had that weakness all along.

## What a review found
- **Envelopes in circles.** The grid only ever grew. But a forced root may forget an added node and give its number to another machine. A gateway that had known the first one kept it in its old place, and it and
  a neighbour sent each other that node's envelopes for ever. The grid now follows the view. No test had cells together with such a force.
- **Bulk was taken for the cost of a packet.** After writes of 250 KB, a process on a large machine allowed itself one packet in 560 us. With one core that is six times as long, and one sleep of the pacer could last 0.3 s.
  Such writes are no longer sampled. The simulator is told the allowance, so it could not show this.
