# What the fault runs found

All runs were on one shared machine of 32 cores, at load averages of 50 to 170 from other work. No run has shown a wrong
answer or a lost write. The figures are in [guarantees.md](../../docs/reference/guarantees.md).

## In the system

### A leader with lossy links keeps leading (P6, [fixed](../decisions/grey-failures.md))
**What.** With 20% of one node's packets lost each way, 89 sections took over 2 s, the slowest 3.7 s.

**How found.** `holdfast chaos --seed 8 --seconds 400 --threads 8 --think-ms 10 --registers 16 --nodes 3 --homes 3 --computes 3`,
in its first `packet-loss`. With the default 2,048 registers and 6 nodes, 20% gave 1.84 s in one run and 2.89 s in another.
This shows it in 25 s (3.56 s):

    holdfast chaos --threads 8 --think-ms 10 --registers 16 --nodes 3 --homes 3 --computes 3 --ballast-mib 0 \
        --faults packet-loss,packet-loss --seed 9

**Likely cause.** A node counts as unfit for a slow or full disk, or for not hearing the root, but not for loss. So it keeps its homes,
locks are held across TCP's retransmissions, and each section in a hot line's queue waits for those of all before it.

### When all disks are slow, every leader hands over (P6, [fixed](../decisions/grey-failures.md))
**What.** Other work made the one disk erratic for about 3 s. Sections took 5.4 s in one run and 2.4 s in another, at the same moment.

**How found.** The short run in `make test`, and a run of `move-slots`. The nodes' logs show leader after leader calling itself unfit and
handing over to a follower that was as slow. Votes need flushes, so hand-overs left groups without a leader for 0.5 s to over 1 s, and afterwards
all handed back. In the short run the root went from term 2 to term 9 in three seconds.

**Our wrong guess.** We added `disk-hiccup`, which stops every disk for 0.8 s, expecting it to show the same. It does not: the slowest
section took 0.94 s. The storm needs disks that differ from moment to moment, and there is no reproduction on demand yet.

### Convoys on a few hot lines (P6, [eased](../decisions/contention.md))
**What.** With 624 threads, 4,855 sections took over 2 s, the slowest 3.4 s, most with no fault at all. Nobody was replaced or fenced.

**How found.** `holdfast chaos --threads 156 --registers 65536 --faults calm,kill-leader,calm --seed 13`. A sixth of the sections keep to
eight cliques of four registers, and some of those also rewrite one of 15 registers that many others read. Of the committed rewrites,
over a second was taken by 16% of those on cliques, 23% of those on the widely read registers, and under 1% of the rest. So the queue for a
clique seems to spread, through the claims of those who wait in it, to readers of other lines. Four threads of this load sleep 30 ms in
mid-try, which the promise excuses; we did not measure how much of the wait is theirs, or the busy machine's.

**Since.** With the changes against convoys (69ce9b1), the same command's slowest section took 1.26 s. The same load took 0.83 s when calm (0.90 s at
4634657), and 1.15 s with a leader and a compute node each killed and paused. The machine was also less busy, so the changes may not deserve all the credit.

### Two nodes stalled as a paused one woke (P6, [a likely cause fixed](bugs-review.md))
**What.** In run B's second `pause-leader`, sections took up to 2.2 s. At the moment when the paused node woke, two others each spent
one round of their loop, 1.68 s and 1.27 s, and lost their homes. Their flushes took at most 41 ms, and the lab's probe saw no stall of the
machine, which was however at a load of about 150. It did not recur in the other pauses.

## In the test itself
The very first runs passed every fault, which proved little. So we put bugs into the real nodes, one at a time, to see which
a short run would notice.

| bug | fault | first version | now |
|---|---|---|---|
| a majority of restarted replicas may go on | `newest-away` | caught: a commit without a majority, lost updates | |
| settling aborts what all had prepared | `kill-compute` | caught: contradictory outcomes, parts of sections | |
| homes never settle by themselves | `pause-compute` | caught: unreadable for 10 s | |
| one write in 64 is left out of the caches' feed | `calm` | caught: parts of sections | |
| lines that are only read are not validated | 3 s of load | **missed** | caught: a cycle of three |
| the root never fences | `pause-compute` | **missed** | caught: a fenced write |
| a proposal need not exceed the try's stamp | `calm` | **missed** | caught, by the check at the end |

- Write skew needs two sections to meet twice, which among 2,048 registers they seldom did. A sixth of the sections now keep to
  cliques of four.
- The check of fences could not fail. A try that slept through a 10 s pause lost anyway: what it had read was overwritten, or another
  process had asked for its outcome and so closed it. One thread now reads only what nobody writes, and keeps its id to itself until it wakes.
- The last bug was long missed, because constant reads keep every home's clock near the newest stamp. That kind was left to the
  simulator and its `trap_06`, and on real nodes to `rules::a_reader_sees_no_write_without_an_earlier_one_at_another_home`. That keeps its cluster quiet, and caught the
  planted bug in three runs of three. The last recorder of a chaos run now stages the same, once the load has stopped. With the bug planted it failed in three runs of three, while the recorded load showed nothing.
  That was tried from a shell, and no test in `make test` repeats it, since the real nodes are built without planted bugs.
- Every register was at first on a page that changed constantly, so caches held next to nothing. The quiet registers were added for that.

## From the last check
Both are from `holdfast chaos --seed 7101`, and neither gave a wrong answer.

### A hand-over while two leaders cannot talk (P6; the fix is in the next entry)
At b4eb8fe, 71 sections took up to 5.6 s under `cut-link`. Node 4 was cut from node 2, which led the root, and so gave up its two homes. The root moved
to node 1, node 4 counted as well again, and 4.5 s into the cut it got its homes back, with 17 tries prepared. The stall lasted from then until the link was mended.

The likely cause, from the logs and the code: a hand-over leaves tries in doubt, settling goes from leader to leader, and without cells it has no way round a
cut link. Followers could pass inquiries and testimony on. The simulator's slowest section under a cut link is 1.14 s, so it does not reach this.

### `calm` took a late hand-back for a failover (the test was wrong)
At 92df382, three terms changed in `calm`, and a read-only try failed. The fault before it was a slow disk, whose node gets its groups back after a penalty of 5 s and a
probation of 2 s. The test had taken 3 s without an election for the end of that. It now also demands that every preferred leader is back, and then judges as before.

## Two leaders that could not reach each other
**Seen.** Under `cut-link`, 71 sections took up to 5.6 s, from the moment that a node got its homes back during the cut until it healed.

**Cause,** inferred from the logs and then staged. The hand-over left tries to be settled, and settling went only from leader to leader. In the staged test, the lines stayed locked
for as long as the two could not talk.

**Fix.** From its second sending on, an inquiry is passed on by the asked home's followers, and the answer comes back the same way.

## From cells, orders and one-way loss
Fifteen scenarios were added. The operator's orders and the deaths of gateways and relays passed at once. None gave a wrong answer.

### A leap of the clock let outcomes be forgotten (fixed)
`hf_outcome` said "forgotten" of a try that had committed 0.25 s before, in an old scenario, `timer-jump` (`--nodes 9 --cells 3 --seed 33`, the last of 26 faults). A compute node
measured the two minutes by its monotonic clock, which had leapt an hour. That happened at every such leap, but the recorders ask only about recent tries, and
the mark that is passed is taken every 10 s. It now counts only the time in which it ran, as nodes do, also for how long a reader's versions are kept.

### Loss of incoming packets only (P6, fixed)
With 20% lost on the way to a leader, it kept its homes and sections took 2.7 s (`--seed 1 --faults incoming-loss,outgoing-loss,erratic-disks,add-remove,replace-node,rolling-restart,incoming-loss`).
Only a sender can tell that a packet was lost, so it now tells the receiver (`Message::Losing`). The slowest in the next six such faults took 0.91 s. Counting
packets that arrive out of order needs no message, and was turned down on paper: sound networks reorder too.

### A lossy node stayed a gateway (P6, fixed)
With cells it gave up its homes, and went on carrying a compute node's letters: 2.97 s (`--nodes 9 --cells 3 --seed 12 --faults packet-loss,incoming-loss`).
Its parcels now say that it is lossy. Compute nodes take another gateway, letters the other corner, and the cell another relay. The same seed then gave 0.84 s, and 27 more
such faults at most 1.45 s.

### Late packets looked like a lost root (fixed)
With cells a pulse takes four hops. In `late-packets` one node went a second without, and handed a home over. While pulses keep coming late, a silence must now last up to twice as
long, for the root and for a leader; and four times as long again for the root while the node's links work, since bulk loading on real machines had the same effect. Six runs of
`late-packets` then changed no term, and we believed them. The eighth did: the root's own leader hears its pulses at once, so it had no slack, and stepped down from two homes.
Each replica now also goes by how late its peers' heartbeats have been (`rhythm.rs`), and 31 more changed none. The bulk loading could not be imitated on one machine, so that part is only staged in the simulator.

## The two that were seen only once
Each was provoked on real processes, with its fix and with the fix taken out again, side by side.

| | with the fix | without |
|---|---|---|
| 12 pauses of a leader or the root: the longest round of a node that was not paused | 121 ms | 611 and 539 ms |
| the same: the slowest section | 0.85 s | 1.03 s |
| 5 of `erratic-disks`, each disk stalled a fifth of the time: hand-overs; slowest | 0; 1.38 s | 81; 1.28 s |
| the same, stalled half of the time | 0; 2.02 s | 57; 3.54 s |
| 2 of `late-packets`: hand-overs for lost packets | 0 | 3, if needless repeats count |

So both causes were the real ones. With all six disks stalled for half of the time, one section in 194,381 was still over 2 s, in four tries. That is
six faults at once, and P6 does not cover it. Since the bound alone let 81 hand-overs pass, `erratic-disks` now also demands that no term changes.
