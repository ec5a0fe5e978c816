# One estimate for each peer, and a quicker failover

[crates/core/peers/peers.md](../../crates/core/peers/peers.md) has the design. Real figures are from virtual machines, each taken once. The runs are in [limping.csv](../../bench/results/limping.csv).

## The problem
Nothing noticed a machine that was merely late or narrow. We first taught the simulator to make one late, narrow, lossy or starved. With six machines, the others kept
35% of their rate beside a late one, 41% beside a starved one and 84% beside a narrow one; only the lossy one was dealt with. A late program left the others 13% of a busy line, and a late executor 2% of their calls.
Now they keep 91 to 100%.

## On 16 machines
The other machines' rate from 3 s after each fault began, and their slowest section in that time. `rewrite`, 32,000 sections a second, on a slow draw of machines that made about 45,000 at most.

| | before | now |
|---|---|---|
| packets 120 ms late | 56% | 103%; 0.49 s, but see [below](#open) |
| 100 Mbit/s | 3 s at a tenth, then 84% | 96% and 99%; 1.84 s and **2.91 s** |
| 64 busy loops | | 89%; 1.40 s |
| 20 disk operations a second | | 96%; 0.79 s |

"Before" counts all machines, since that version did not report each. The other three faults were run before the last changes for the narrow one.

**The narrow link still missed the 2 s.** In 30 s, two sections took longer. Those that were traced waited in one read, at a home that the narrow machine no longer led, until about when that home dropped the narrow program's connection.
We infer that the program at times took itself for well, since a few of its stamps are quick. It now needs five quick ones in a row. That was [not the cause](narrow-programs.md).

Two things had made it worse, at 66% and 4.6 s under a heavier load. Both of a node's homes had the same heir, which then had twice the work; now they differ. And a program's slow commits earned its locks
an extra second before they were settled, which is meant for a cluster that is slow all over.

## Failover
A faulty run of `bench/box` on 8 cores, at 9,100 sections a second, had a slowest section of **0.24 s**, through two kills, two cuts and a pause. It was 0.55 s on 32 cores before. A saturated BOX has not been run.

[We had turned down](grey-failures.md#how-long-a-failover-takes) a wait that shrinks while all is quiet, since a virtual machine's first stall has no forerunner. That is still true: in 195 s on 16 busy machines, two leaders were replaced
after 230 ms of silence with no fault of their own, and got their homes back at once. It cost 0.8 s at most where no other fault was near. On a machine with a load average of 80 to 120, waits grew to 500 ms or more by themselves.

Nodes that are slow by nature also limp now and then, under a load near their limit, and most while data is being loaded. In the three runs, one or two did so in each, and got their homes back 7 s later.

## Dominoes under overload
On 64 unequal machines that were offered a little more than they could carry, the version without any of this made 226,000 sections a second, with a slowest of 1.3 s. With it, five runs made 78,000 to 208,000, and three had sections of 4 to 6 s.
A slow machine handed its homes over, its heirs turned late and handed on more: 30 to 60 elections in ten seconds, most of them during the scan that verifies a run. The tests had missed it because their sound machines had no limit.

The seconds need no further cause. With 40,000 threads, all of them end up waiting at the one machine that cannot keep up, and it serves some 9,400 a second. In one run a single move did that, because both homes went to the same heir:
the followers find out up to a beat apart, and the second in line waited only 40 ms. It now waits 200 ms. The elections after 500 ms of silence were not shown to be needless: one of those leaders had rounds of 0.6 and 0.9 s.

We reproduced it with nine simulated machines on narrow links, one narrower than the rest. Each cell has the sections a second and the elections in 18 s, from one seed.

| threads on each; the slow one's width | before | heirs excused | and queues allowed for (chosen) | nothing moves |
|---|---|---|---|---|
| 30; 80% | 338; 62 | 389; 6 | 423; 8 | 420; 0 |
| 40; 80% | 312; 90 | 404; 7 | 422; 6 | 238; 0 |
| 70; 80% | 196; 45 | 304; 8 | 385; 2 | 194; 0 |
| 70; 95% | 345; 56 | 328; 8 | 448; 3 | 483; 0 |
| 50; 60% | 173; 24 | 394; 5 | 291; 3 | 122; 0 |
| 40; 30% | 359; 42 | 416; 2 | 416; 2 | 80; 0 |

- **Moving nothing is no cure.** A swamped narrow link carries ever less of use, we suppose because of what is sent again. Allowing 24 times the queueing instead of 8 moved too late for the same reason.
- **A quota of late machines, kept by the root,** was not built. It needs the root, which may be the late one, and the excuse gives the same bound where it matters, among neighbours.
- **Waiting longer for heartbeats behind a backlog** changed no figure, and was dropped.
- **Both homes can still go to one heir,** since the longer log wins an election. That is the row with 60%, and it later took the rate in the new test to a third. Letting the heir pass one on when it is swamped was too late: it helped twice and
  once brought a run to a halt. Now it does so at once, which the table does not include. In 24 seeds of that test there were 2 to 6 elections, and at least 90% of the rate was kept. Before, one seed had 53 and kept half.
- The followers' own rule, not to accuse a second leader of the same home, is gone. It never protected the heir's own homes.

The first move can still cost something, as in the row with 95%, and sections in an overload still take seconds. None of this has been run on real machines, so the factor of 8 rests on the simulator alone.
Under `holdfast chaos` on one busy machine, a leader still lost its homes in each of 5 `late-leader` faults, and in each `narrow-leader` fault that [we traced](narrow-programs.md#a-narrow-leader).

## Wrong guesses
- **That a limping node can hand over by itself.** Through a link cut to a tenth it took 1.5 s to know, and 0.5 s more to get the word out. Its followers know sooner, and need none of its links. With five slow trips as their test,
  chaos had sections of 2.03 to 2.10 s; with three, 1.36 to 1.82 s. Its load has sections of 1.0 to 1.6 s with no fault at all.
- **That the median is what to compare with.** When all machines turned slow together, a node's own trips rose before its peers' word of theirs arrived, and two of six handed over. The figure for comparing now rises at once.
- **That four times the worst lateness is always a good timeout.** After any hiccup on a busy machine a failover then took 1 s, twice what it had. Peaks now raise it to 500 ms only.
- **That an answer can wait for the next probe,** if it says how long it waited. That halves the packets, but subtracts one clock's time from another's. With the simulator's clocks, which differ by up to 30%, homes went round for ever.
- **That taking a program's claims away is enough.** Its tries then lost at once and ran again, and each held locks at its other homes for a round trip: the others kept 64%.
- **That a program can be compared with any other.** Those that only send calls ask for no stamps, so a late executor was its own standard.

## Stamps, and large sections
A relay remembered 64 asks and dropped the oldest, so with a late root it dropped each before its answer came. Now a full relay asks once a tick.

A large try was settled at its first home before its last had it. Longer timeouts would hold locks for as long as the link is slow, and no length suits every link. Homes could already set a prepare aside, so we used that.

## What a review found
It ran the simulator's rack with two sites, with most machines limping, with limps that come and go, and with a limp and a death together. The tests had only had one limp at a time, and none of over 200 ms.

- **A hand-over that never ended.** Of three machines, one was starved and another dead, and nothing committed again. With one peer left nobody could tell who limped, so the preferred leader was handed its home back.
  That took it longer than the 200 ms that a hand-over had. By then the leader had logged more, so the successor deposed it and lost, and was asked again as soon as the leader was back. A hand-over now gets three round trips.
  A slow disk can make a successor as late, and no probe shows that, so one that has backfired is also not repeated for 20 s.
  At first the round trips had no bound. A home whose nodes all slept for 12 s took that for a round trip, began a hand-over as it woke, and logged nothing for 36 s when that failed.
  One `--forces` seed of 30,380 found it, since the hand-over must fall due in that very round. A trip now counts as a second at most.
- **A right to claim that never ended.** It was given to a section, for all its retries. At 450 ms most of those lose, and each held the line for longer: the others fell from 145 sections a second to 1, with sections of 5.7 s.
  It is now for one try. They keep 88 or more, with 1.3 s, and the late program commits about once a minute.
- **Not cured.** With one machine of three 120 ms late, another's death costs 1.4 to 3.5 s. When every round trip leaps to 600 ms, there are 16 elections before the timeouts have grown. Staggering the candidates by the round trip made that 10,
  and helped a machine that was 400 ms late, but mostly added 0.5 to 0.9 s to the first case, so it was left out. A program that is 60 ms late does not count as limping, and leaves the others a quarter of a busy line.
- **Runs that failed.** Of the first 2,000 seeds of `--limps`, seven had [a section of 2.0 to 3.0 s](#the-slow-seeds), the same with and without the two fixes. Seed 1215 elects two leaders of the root in one term: its two voters are both replaced
  within 2.1 s, and a twin wins with the vote of an empty disk. [No rule can tell that case](../runs/bugs-simulator.md#a-twin-and-an-empty-disk-in-a-root-of-two-the-test-was-wrong).
  Two runs of chaos at loads of 90 to 170 on 32 cores had sections of up to 2.30 and 2.02 s, under `narrow-leader` at worst.

## The slow seeds
With `--limps --regime one-at-a-time`, 27 of the first 2,000 seeds missed P6, with up to 3.9 s. `make test` runs 100 seeds, of which a fifth have time bounds. The staged tests had square grids, no rounds of over 200 ms, and busy programs.

| seeds | cause | cure |
|---|---|---|
| 477, 680, 1436 | A starved leader kept its homes for 2 s. It takes one sample a round, and needed nine. Its followers saw little, since it answers several probes at once, and the youngest has hardly waited. | Three gravely slow trips in a row make a link late at either end. |
| 1301, 1631 | In a grid of three, the machine that limped was the others' only neighbour, so all envelopes still passed it. | They go straight, if it is the only neighbour that limps and the far end answers and is sound. |
| 672 | A gateway limped, and a sound node on its machine led the home. | The same, and that node acts as its own gateway. |
| 381, with the above cured | A starved program held claims for 3 s. Its sections stood in line and needed no stamps, so it never had the five samples for a verdict. | After one slow stamp it asks for one in each beat. |

The first three cures left 3 of the 27. So did counting the slowest probe of each beat in place of the first cure, but that would let a shorter stall depose a leader. With all four, the first 2,000 seeds of plain `--limps` pass, the slowest with 1.96 s.
Seed 263 had a starved leader too, and was not traced further.

**Still failing** with `--regime one-at-a-time` are seeds 215, 234, 797 and 825, with 2.05 to 2.60 s. In each the leaders move within 0.7 s. In 215 and 797 a starved program takes over 2 s to find that it limps, since its rounds are long and
a verdict takes five stamps. In 825 a lossy one never does. In 234 the link is narrow, and that is not traced.

At first a node went back to its gateway whenever its own offer was shunned. That includes reaching few neighbours, which is true only while it has no gateway. So it wavered, and seed 4 of `--cells --replaced` failed. It now goes by its own limp alone.

**One late machine of three, and one dead,** is traced and not cured. It is two faults, and took 2.2 to 2.7 s in eight runs. With one peer late and the other silent, each survivor takes all to be slow, and its timeout grows to a second.
Both then stand within one round trip, grant each other's pre-vote, and split the vote. A candidate that gave way on granting a pre-vote would save that election, but not the second.

## Constant durations
There were 72, if all are counted: 18 were not declared as plain `Duration` constants, such as the nine least waits of a coordinator. Most of a program's did not follow the failover time at all, so on a slow network it suspected leaders and gave up witnesses as early as ever.
They now do, with the same values at the default. Those that only restated another, such as how long a home holds a watch, are computed from it. That leaves 40. The beats' timing stays constant, since the time to a fence is set apart.

## What was not done
- **The code is longer, not shorter:** 1,770 lines where there were 1,280, without tests. The averages of heartbeats and pulses are gone, and the test for losses shares its estimate and its verdict with the one for delay.
  But late machines and programs had no code at all. Stragglers, receipts and the coordinator's lag keep averages of their own: they work below a millisecond or were tuned on FLEET, and we had no FLEET to check a replacement on.
- **QUIC was not measured.** `outgoing-loss` and `lossy-compute` had 1.2 to 1.5 s, no more than the same load has without a fault, so nothing showed that TCP sets the tail. The hedged connections, and their need for a recent kernel, remain.
- **The section of 2.57 s in seed 2301** is not explained. On a quiet machine that seed now passes, with 1.26 s under that fault. The first run had a load average of up to 92.
- **FLEET's section of 0.6 s every third second** is not explained.
- A program whose beats queue behind its own large section for over 3 s is fenced. Large messages would have to go in pieces.

## Open
- Chaos once had sections of up to 3.3 s with no fault, in its first ten seconds on 8 cores. Its logs were not kept.
- `erratic-disks` four times over breaks the bound on 8 cores, with 2.45 s. It did before this work too, with 2.34 and 2.82 s.
- In one warm-up on 16 machines, just after the data was loaded, one machine's program had sections of 5.4 s. A program that takes itself for limping makes sections wait for 5 s, which would fit.
- **In one run on 16 machines a sound program stood still for 10.1 s,** while another machine was late and had long since lost its homes. It began with a hiccup of 0.5 s. Its threads then stuck one by one, as if each
  at one node, and all went on together when the first reached its timeout. No link was dropped and no leader changed. The other fifteen programs were not affected. It is not explained, but [its likeliest cause is cured](narrow-programs.md#the-program-that-stood-still-for-10-s).
