# One verdict on each peer

[peers.md](../../crates/core/peers/peers.md#who-is-to-blame) has the design. All figures here are from the simulator, one seed each, unless they say otherwise. **Nothing of this has run on many real machines.** [A check](../runs/checks-0.4-health.md) ran it on real processes, and found that other seeds do worse.

## The problem
On 1,000 nodes on 250 machines of one core, about 200 elections in eight minutes had no fault behind them. On 64 machines [some had lost half their time](../runs/where-the-time-goes.md), and kept their homes.
So the rules both flapped and missed. Delay had five of them: a follower's three grave trips, a node's own three, its nine of twelve, its peers' accusations, and a program's own variants of two of those.

## Staging it
The simulator's cores can now lose time to a host, in stops of random length ([stolen.rs](../../testing/sim/tests/suite/stolen.rs)).

- **Even theft showed nothing.** With 16 machines of four nodes, 5 to 40% stolen and medians of 260 to 570 ms, there was no election. Our guess that a slow cluster flaps by itself was wrong.
- **Bad spells did.** In each second one machine lost 70 to 80% of its time. That gave 8 to 25 elections in 20 s. At 60 or 65% there were at most two in 30 s. We do not know that the real machines had such spells.
- **Two of twelve machines with 55% stolen,** flat out, kept their homes, and the others lost a fifth of their rate.

## What changed
| change | before | after |
|---|---|---|
| Only peers judge a node's delay, each against its own other links. | A leap of all trips to 600 or 800 ms replaced leaders. | no election |
| Trips count in proportion, and gaps between heartbeats count. | A node that ran a tenth of the time kept its homes. | It hands over within 2 s, at each of ten phases. |
| A grave trip is four times what most peers have lately had. | 11 elections in 20 s of bad spells | 2, after a silence. No node limps. |
| A host that steals 2% earns its machine a stall's timeout. | Followers stood after 242 to 462 ms. | They stood once, after 503 ms. That is still 2 elections, and [a limit](../bugs/load-causes-failover.md). |
| Machines tell each other their stolen time. | 176 sections a second of 223, slowest 1.1 s | 205 of 220, slowest 0.6 s, and one election for each home |
| Loss is held against the neighbours' loss. | up to five elections a minute at 3 to 5% | none |
| A saturated node gets 750 ms, [unless it is crowded](../runs/checks-0.4-health.md#both-releases-on-starved-cores). | stalls at full load: 4.8 s | 3.2 s, [still too slow](../bugs/stall-at-full-load.md) |

The slowest section in those spells was 1.9 to 3.3 s before, and 2.0 to 4.4 s in three runs after. It is not cured.
A program's lateness is now weighed by the same function.

## Crowded machines
A run of 1,000 nodes on 250 machines of one core then had some 900 elections in 4.5 minutes, with no fault. The logs give 609 verdicts of a node on itself, and in 584 of them fewer than two peers accused it: it was the rule on stolen time.
Theft there is not one sick host's. It wanders with the load, and took 113 of the 250 machines past the bar. Each node waited for its core ten times as long as it ran, so no heir had room.
Followers also stood 67 times against a leader that lagged, and 24 times after 0.3 to 0.67 s of silence.

A node is now *crowded* while it waits for a core longer than it runs. These figures are from the simulator:

| change | before | after |
|---|---|---|
| Stolen time convicts nobody whose peers are crowded. | Two of nine crowded machines that lose 55%: 6 elections, in each of four seeds | none, and the same rate |
| Where hosts steal, a crowded node expects bad spells from the start, does not count a long silence as delay, and waits 750 ms. | A node limped in three of four runs of bad spells. | in none of eight. [The silences remain.](../bugs/bad-spells-move-homes.md) |
| The peers' longest trips raise the bar only for one that is silent or has long rounds. One that runs, and is late, has a bad link. | A late leader on crowded cores led for 1.3 to 1.5 s. | 0.5 to 0.6 s |
| A relapse is a conviction after the node has got a home back. | Spells of one limp cost 25 s of rest. | 5 s |

A later run on those machines had about 80 elections in seven minutes, after its founding. It had 250 homes in place of 750 and other changes too, so the two runs do not compare well.
In 68 of its 70 verdicts fewer than two peers accused the node. So the rule on stolen time still moves homes while most peers are not crowded. [Demanding an accuser for it failed](../runs/checks-0.4-health.md#a-verdict-by-stolen-time-alone).

**The simulator did not show the main cause of the late leader's miss.** On real processes, with those changes, it still led for up to 9 s. A trace of each beat showed trips of 122 to 150 ms against a standard of 40 to 70, times four.
That was the allowance for queues: waits for a core of 7 or 8 ms, times eight. Release 0.3.0 had it too, but needed one moment at which it was low, and the new sum needs three in a row at most peers.
A crowded node now leaves the allowance out for a peer that runs and is steadily late. It also counts as prompt at 25 ms, or as an heir it would never lose its excuse. [The check's record](../runs/checks-0.4-health.md#the-late-leader-on-crowded-cores-traced) has the runs.

We also tried to drop the memory of long trips, and scale the bar by the peers' median trip. The median is 2 to 3 ms even among crowded machines, so that gave 4 to 14 elections in the bad spells.

## What failed
- **Using the timeouts' lateness as the standard.** It remembers a peer that has limped, and a node's own limp, for 40 s. So the next fault took over 2 s to find. The standard now forgets trips that led to a verdict.
- **Stolen time averaged over four seconds,** with a lower bar for any node under suspicion. Two bad seconds convicted a machine, and the verdict then fed itself at 26% against 6%.
- **Giving every election three flushes.** A leader that a stray term had deposed waited too, and lost its home to a follower, in 10 of 16 foundings on slow disks. Only a replica that has voted waits now.
  The stray term comes from a follower that has just caught up and begins a recovery election. That race is old, and was left.
- **On paper: telling theft from a loop's share of its core.** With four nodes on a core, a gateway gets less of what it wants than its siblings do, so all gateways would have limped.

## The size: a miss
The aim was less code. We counted the lines, without tests, of all of `peers/src`; `host/health.rs` and `replica/{election,probes,peers}.rs`; `node/health.rs` and `root/{reach,downtime}.rs`;
the overlay's `stragglers.rs` and `receipts.rs`; the coordinator's `lateness.rs` and `reach.rs`; and the transport's `losses.rs`, `receipts.rs` and `hedges.rs`. A review had counted 2,983 in a list that we did not have.

**By ours there were 3,207 lines, and there are 3,356.** The one rule is about as long as the five that it replaced, and stolen time, common loss and slow hand-overs are new.
Test dials, stragglers, receipts, hedges, downtime and the timeouts for silence keep their own rules. They answer other questions, or work below a millisecond and [were tuned on real machines](slow-machines.md).
The heirs' excuse, about 95 lines, [ended dominoes on 64 machines](peer-estimator.md#dominoes-under-overload). We had no machines on which to show that the new standard makes it needless.

**With the rules for crowded machines there are 3,433,** from 3,386 just before them. Deleting the memory of long trips made bad spells worse. Tests demand the rule on stolen time and the heirs' excuse.
Of the lines that are counted, 770 elect, hand over or keep a group's peers. Another 520 are hedges, receipts and quick repeats, which act on a link and give no verdict on a machine.
