# Lost packets: noticing them surely, and making them cheap

All figures are from `holdfast chaos` on 8 cores of a shared machine, with tracing, losses of 5.5 s back to back, and mostly the scenario's worst rate, 20%.
Each row is one pass with the same seeds; the seeds fix the faults but not the timing.

## The problem
`--nodes 9 --cells 3 --seed 76301` had three sections of 2.06 to 2.28 s under a 20% loss. We first read the logs as a hand-over after 0.8 s and a second of
unexplained waiting. **We had lined up the clocks wrongly.** By the recorders' own times, the lossy leader took 2.1 s to notice, and all was well 0.2 s later.

Until then the only cure for loss was [to hand over](grey-failures.md). So the bound hung on a statistical test, and there was no cure at all where no other leader would do better.

## Noticing
Repeating the fault some 500 times showed three ways in which the hand-over failed.

- **Quiet links outvoted busy ones.** A node was to blame if most of its links were bad. A link with only heartbeats seldom has four bad samples, and a grid with gaps has many such links.
  We infer that this was seed 76301, whose samples were not logged. In a model with three busy links and five quiet ones the old rule takes 2.5 s at the median, and the new one 0.4 s.
  Now a link speaks for its node only as far as it has lately carried clean segments, up to 25.
- **The last fault left no successor.** A node that had lost packets was shunned for 5 s, and so was a bystander with one link to the last victim and one to the present one. With both followers shunned,
  a lossy leader kept its homes: 2.17 s, without cells. Letters likewise had no way round: 1.87 and 2.08 s. Now a node is shunned for 0.6 s. It still waits 5 s for its own homes.
- **A failed hand-back delayed the cure** by up to a second. It no longer does.

| 117 losses at a leader, with cells, after a replacement and `mayhem` | slowest to notice | slowest section |
|---|---|---|
| before | 1.3 s | 1.51 s |
| the new test, and any follower that is not lossy now (`453794c`) | 0.6 s | 2.08 s, from the letters; otherwise 1.00 s |
| and letters likewise, and quicker repeats as below (`a3e8337`) | 0.6 s | 0.90 s |
| with all of the next part (`f19fb8d`; the 39 losses of the worst seed) | 0.5 s | 0.98 s |

**The price is more needless hand-overs.** The long memory had also damped them, which we had not seen. When a loss that all suffered came back, nodes wanted to leave just as their followers
turned suspect: 45 hand-overs in 8 faults, now fixed. A review then found that losses near the threshold kept homes going round. So a node with two spells in 20 s is shunned for 20 s.

| elections in a simulated minute: 5 nodes, 3 groups of 5 replicas | the old rule | the new | and damped |
|---|---|---|---|
| 2% lost everywhere, under load | 0 to 1 | 81 | 18 |
| 20% lost at two nodes, idle | 0 | 94 | 31 |

A hand-over takes a few milliseconds and ends the long readers at that home. We pay that under a loss that lasts, rather than risk the bound.

## Making them cheap
We then added the two faults that no hand-over cures, `lossy-compute` and `loss-everywhere`. **Both broke the bound at once**, and the healthy compute nodes waited too, behind the lossy one's claims.
We were tempted to call a process that loses a third of its round trips not "connected". Instead we read the kernel's state during each stall.

| | what stalled next | one compute node, 10 or 20% each way | everywhere, 5 or 10% |
|---|---|---|---|
| as it was | each loss in a row doubles a wait of 60 ms | 3.64 s | 2.96 s |
| a lossy link repeats after 8 ms (`680989b`) | lost acknowledgements stretch the estimated round trip, and the wait with it | 1.91, 2.94 and 4.09 s | 1.13 s |
| and two spare connections get a copy of everything (`4a7cc0f`) | one copy left out, and the spares were useless until the slow link caught up | 1.05, 1.39, 4.78 and 4.99 s | |
| instead, each connection skips what another has delivered (`a86ef69`) | BBR took the loss for a limit, and kept to 28 KB/s long after it was over | 0.87, 1.16, 1.21 and 4.96 s | |
| and congestion control is restarted when it crawls (`85bac2f`) | | **0.78, 0.81, 0.89 and 0.95 s**, in 80 faults | |
| the same where CUBIC is the default | room for one segment at a time | 2.94 to 7.48 s | |
| and lossy connections ask for BBR (`f19fb8d`) | | 0.77, 0.77, 0.91 and 1.47 s, starting from CUBIC | 0.51 s; 0.90 s with cells, both starting from BBR |

From the third row on, every loss at the compute node was 20%.

On [16 real machines](../runs/scale.md#rack), with 20% of one's packets lost, the slowest section of `rewrite` went from 2.69 s to 0.58 s, in one run each. With no loss, the mean of five runs was 5% lower there,
and of four 3% higher on one machine; both are within the noise.

**Why not always.** Where packets are only late, as on a saturated machine, quick repeats and spares would add to the load. So all of this waits until over one segment in 25 is really lost, or one in 12 arrives after a gap,
and ends 3 s later. At first one loss on a quiet link was enough, and at 1% the spares were up 92% of the time; now it takes three. Losses can come from congestion too, so a process's spares carry at most 10 MiB/s. A link that loses nothing pays one more table look-up for each message.

**Turned down on paper.**
- *Our own repeats over UDP* would escape every one of these habits of TCP. But they need a second port and their own encryption, and would have to be fair to other traffic.
- *Replacing a stalled link sooner* loses what is in flight, so a large commit might never get through.
- *A lossy compute node giving up its claims* would spare the others and not itself, and starve slow sections under a loss that all suffer.

**Wrong guesses.** That the stalls were all back-off: the longest had no timer running, only a pacing rate. That copies need no acknowledgement: with spares the
program runs faster than the link alone can follow, so the link must be able to skip.

## What is left
- The quick repeats need Linux 6.15, and BBR must be loaded (`modprobe tcp_bbr`). Without BBR a process at 20% each way still had sections of 3 to 7 s. Older kernels are not measured.
- The first half second of a loss is unprotected, and is now where the slowest sections come from.
- A batch of 512 KiB or more goes by the link alone.
- The simulator has no TCP, so only tests on real sockets see any of the second part.
