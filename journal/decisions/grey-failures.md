# Grey failures: when a leader that is alive should go

All figures are from one shared machine of 32 cores, at load averages of 45 to 125, so they are rough.

## The problem
A node had one flag, "fit": a quick disk with room, and word from the root. A leader without it handed over to a
follower with it. The [fault runs](../runs/bugs-chaos.md) showed it wrong in both directions.

- **Too blind.** With 20% of its packets lost, a leader kept its homes, and sections took 3.6 s.
- **Too eager.** One flush over 0.5 s caused a hand-over, and another one back. When all disks were erratic, every leader
  left for a follower whose flag was merely late, and each election waited for the same disks: up to 5.4 s.
- **Too trusting.** A paused node's flag stayed set in its peers' memory. It got the root back 55 ms after it woke,
  with six copies still to take in.

## What we chose
**Two thresholds.** A first sign of trouble stops a node from taking over; only an ailment makes it leave. Trouble that
all share is then known to all before anybody wants to go.

**The network is judged by the kernel's retransmissions** (`TCP_INFO`, ten times a second). A sample is bad at 4%. Four
bad ones of ten make a link lossy, and a node is to blame if most of its busy links are, and at least two. On paper only, we
turned down heartbeat delays, which a busy processor stretches just as well, and probes over UDP, which need another
port and key and do not share the fate of the real connections.

**A slow disk is no reason to leave.** A commit needs a majority's flushes, whoever leads, and the leader does not wait for its
own. It leaves only for a disk that is stuck for 2 s, or is 32 MiB and 0.5 s behind, and only while a majority is ahead of it.

**A node that was paused, cut off or is taking a copy says so,** and starts its probation afterwards.

## Four tries at packet loss
`holdfast chaos --threads 8 --think-ms 10 --registers 16 --nodes 3 --homes 3 --computes 3 --ballast-mib 0 --faults
packet-loss,packet-loss --seed 9` loses 5% at one node, and then 20% at the node that took over from it.

| | runs | slowest section of each | over 2 s |
|---|---|---|---|
| before | 2 | 3.56 s, 3.60 s | 2 |
| lossy leaders hand over | 6 | 0.74 to 2.89 s | 1 |
| and step down if that takes over 0.2 s | 24 | 0.66 to 3.80 s | 2 |
| and take any follower that is not lossy | 24 | 0.75 to 1.43 s | 0 |
| and leave out needless repeats (below) | 16 | 0.81 to 1.51 s | 0 |

Our wrong guess was that detection is the hard part; the first three runs passed, and we believed them. A hand-over has to cross
the very links that are failing, and each failed one cost a second. And when the lossy node also led the root, its
followers missed the root, called themselves unfit, and so refused the hand-over that would have cured them.

We also believed that a busy processor causes no retransmissions, and on one machine it does not. On 250 saturated real machines
with no loss, there were 227 hand-overs for lost packets in 30 s: delay alone sets off the kernel's probes and our short timeout. Now a repeat is left
out if the receiver reports it as a duplicate (`tcpi_dsack_dups`), for which it gets one more sample's time. The `late-packets` scenario imitates
such machines, by holding every host's packets for 100 to 240 ms most of the time. It passes with the discount, and fails without. A repeat now also waits to be
judged until later bytes are acknowledged, however long that takes; at these delays the one sample had been enough.

## How long a failover takes
Silence has to last 0.5 s, and we left that alone: a real flush has taken as long, and a shorter wait trades every
rare failover's gain for false ones. So the aim of 0.5 s for a silent fault is missed. We shortened what comes after.

- A leader that hears no majority steps down after 0.5 s, not 0.75 s. The slowest section under a deaf leader, in 3,000
  seeds, went from 1.06 s to 0.82 s.
- A new leader tells the homes that were asking about tries in doubt. They used to ask again up to 200 ms later.
- A compute node asks a new root for a stamp at once, not up to 60 ms later.

On BOX with a leader and a compute node paused, the slowest section took 0.68 s before and 0.62 s after (one run each, with
other changes in between). Those runs had no hand-over that the pause does not explain.

Traced later on BOX at 21,000 sections a second, two cuts and two pauses cost 533, 533, 554 and 549 ms, and kills under 180 ms. So all but 35 to 55 ms is the wait
itself, and only `--failover-ms` can meet the aim. On paper we turned down a wait that shrinks while all is quiet: the first stall of a
virtual machine has no forerunner. It only [grows](../runs/bugs-chaos.md#late-packets-looked-like-a-lost-root-fixed).

## What it does not catch
The test for lost packets was [later made sharper, and the first two of these were made cheap](lost-packets.md).
- A lossy compute node, or a single lossy link: no other leader would do better, or it cannot be told which would.
- Loss among only two nodes, for the same reason.
- The simulator has no TCP, so its tests script the samples.

## One lucky follower
The test of erratic disks passed by its seed: in 8 of 40 variants of it, a leader handed over. Its flush had taken two seconds, a majority was ahead of it at that instant, and one follower had so far
escaped a stall. The other had only just come out of one, so the successor was no better off. A stuck leader now hands over only if a majority has been well, or if it can no longer hold its backlog. None of the 40 does so now.
