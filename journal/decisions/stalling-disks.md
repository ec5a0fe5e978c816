# Where a section's time goes when all disks stall

**The problem.** `erratic-disks` stalls every disk for 600 ms, a fifth of the time. With cells its slowest section has taken 1.85 s, and with stalls
half of the time [2.02 s](../runs/bugs-chaos.md#the-two-that-were-seen-only-once) without. We looked for a fix that would give slack, and found none.

**How we measured.** A throw-away program gave the simulator much the same load as chaos: 12 homes, 4 compute nodes with 18 threads each, the checker's
plans on 2,048 registers, and 10 s of stalls in a run. For each slow section it asked, for every millisecond, whose commit was held up just then.
All times are simulated. With no stalls the slowest section took 0.29 s (3 runs, with cells).

| 24 runs each | a fifth, 6 nodes | a fifth, 9 nodes in 3 cells | half, 6 nodes | half, 9 in 3 cells |
|---|---|---|---|---|
| a run's slowest section: median; worst | 0.99; 1.65 s | 1.10; 1.66 s | 1.44; 2.40 s | 2.08; 2.80 s |
| runs in which a term changed | 0 | 0 | 0 | 0 |
| the longest commit of a first try that wrote | 603 ms | 606 ms | 603 ms | 607 ms |
| some home has two disks of three stalled | 33% of the time | 41% | 80% | 89% |
| the longest such stretch | 1.15 s | 1.57 s | 4.46 s | 6.73 s |
| **the slow sections** | 6 over 1.2 s | 15 over 1.2 s | 7 over 2 s | 53 over 2 s |
| stalled commits on their lines, one after another | 2.8 | 3.1 | 4.9 | 4.8 |
| their time in their own call of commit | 26% | 12% | 16% | 13% |
| while an older section on their lines commits | 55% | 37% | 41% | 48% |
| while only a younger one does | 11% | 24% | 15% | 17% |
| while only sections on other lines do | 6% | 23% | 26% | 19% |

**It is a chain of lock waits.** No election or hand-over has a part in it, and no commit waits out more than one stall (`grey.rs` now tests that). But a section of
this load spans several homes, and holds its locks at all of them while any one lacks two disks. Those that want the same lines commit in turn, and
each may meet the next stall. The slow ones took about three tries, and spent most of their time in reads. Nine nodes leave some home blocked for longer than six do; we did not
run nine without cells, so we cannot say that cells add anything.

**What we tried,** with cells. The wrong guess was that retries which do not yet claim, or turns that go unused, cost the extra stall.

| | a fifth, 24 runs: sections over 1 s; worst | half, 18 runs: over 2 s; worst |
|---|---|---|
| as it is | 227; 1.65 s | 46; 2.80 s |
| a retry claims once its section is 300 ms old | 233; 1.59 s | 51; 3.05 s |
| so does a first try, from its next read on | 227; 1.48 s | 58; 2.91 s |
| and such a retry first claims all that it read before | 208; 1.45 s | 70; 3.33 s |
| a turn lapses after 10 ms, not 50 | 206; 1.62 s | 59; 4.43 s |
| an older section does not wait for a younger one's turn | 184; 1.42 s | 47; 3.49 s |

The left column looked hopeful, so we ran 60 fresh seeds. As it is, 7 sections took over 1.5 s and the worst 1.78 s. With the fourth row it was 4 and 1.63 s, and with
a blend (claims from 150 ms, turns of 25 ms, and the last row) 6 and 1.60 s. That is a fraction of one stall, none of the changes helps the right column, and claiming earlier is what
[makes convoys](contention.md) in the main job. None was kept. A fairer order cannot do much, since overtaking by younger sections is a quarter of the time at most.

**On paper only.** Releasing locks before the flush would break the chain, but a try could then read what a crash undoes ([contention.md](contention.md#releasing-locks-early)).
A section could stand aside, unprepared, while one of its homes is stalled. But it would then need a moment at which none is, and the stretches above are as long as the chains.

## On real processes
`holdfast chaos` with `erratic-disks` four times over misses the bound even on a quiet machine of 8 cores. In traces from a busy one, a slow section waited four to six times in a row, mostly in reads, for 0.2 to 0.7 s each.
We infer that whenever a stall ends, new sections lock the hot lines and run into the next. So we tried two ways to keep young sections back, as throw-away changes.

| the slowest section in seconds, one run each | seed 1 | 2 | 5 | 6 |
|---|---|---|---|---|
| as it is | **2.07** | 1.83 | **2.50** | **2.29** |
| a process admits no new section, for up to 0.5 s, while it has one that is over 0.4 s old and not committing | 1.60 | 1.93 | 1.52 | **2.01** |
| the same with 0.4 s and 0.7 s | 1.88 | 1.87 | 1.50 | **2.00** |
| a first try holds back its prepares, until it is 0.6 s old, while one of its homes has owed a vote for 30 ms | 1.84 | 1.92 | 1.81 | 1.81 |
| the first and the last together | 1.78 | 1.46 | 1.62 | **2.03** |

Both seem to help, and neither gives slack. Neither was kept: the first lets one busy line hold up a whole process, and the 30 ms of the other is less than a commit takes on a loaded rack.

**Deriving it from the commit time did not help.** The lag is a mean, which each stall inflates, so we kept a running median. A home counted as stalled once it had owed a vote for three times that, and at least 10 ms.
The real runs had 8 cores of a machine with a load average of 75 to 115. The simulated ones had six nodes, flushes of 6 ms, and the same eight seeds in each row.

| who holds back its prepares | real: seeds 5; 6 | simulated: a run's slowest, mean; worst | sections over 1.2 s |
|---|---|---|---|
| nobody | **2.66** and **2.51**; **2.17** s | 1.15; 1.38 s | 17 |
| a try with several homes and no claims, until its section is 0.6 s old | 1.93; **2.15** s | 1.26; **2.01** s | 57 |
| the same after a fixed 30 ms, as above | | 1.17; 1.59 s | 39 |
| every try, until 0.6 s | **2.08**; **2.34** s | 1.05; 1.34 s | 6 |
| every try, until 1 s, after twice the median | | 1.17; 1.55 s | 50 |

No row is clearly better than the first, and none was kept. The slowest traced section read four busy lines at four homes, one after another. It waited 0.58, 0.23, 0.26, 0.59 and 0.22 s for them, so twice for a whole stall.
The traces do not name a lock's holder, so it is still an inference that its commit was stalled at another home. We see two reasons why holding back does so little, and have measured neither.
A coordinator learns of a stall only from a prepare that is already stuck in it, with its locks. And a section takes some 40 ms here, so by the time that a vote is overdue, most threads wait behind those locks.

## A hiccup on a slow disk
`holdfast chaos --nodes 9 --cells 3 --seed 3106302` on e97166c had three sections of 2.10 to 2.18 s in `disk-hiccup`, which stalls all disks for 0.8 s.
The machine was shared, and its load average about 100. Times below count from the start of the hiccup.

**The machine's disk was slow before and after the stall.** These are the recorded commits on a single home, which wait for no other section:

| commit called at | -14 to -6 s | -1.5 to 0 s | 1 to 3.5 s | 4.5 to 9 s |
|---|---|---|---|---|
| median; slowest | 6; 79 ms | 134; 338 ms | 202; 412 ms | 7; 69 ms |

- They ended in bursts 60 to 280 ms apart, on all twelve homes together. Between bursts a whole try could take 2 ms, so neither the cores nor the gateways were slow.
- The lab's probe, which flushes five bytes of its own, took 255 ms. The nodes' longest flushes took 0.90 to 1.06 s, not 0.8.
- Nothing was aborted by settling: all 231 commits that took over 300 ms succeeded.
- We do not know what slowed the disk. A milder slowness began at -4 s, while the killed gateway was still down. The worst began about when that came back, and outlasted its catching up by 3.6 s.

**Who waited for whom.** A commit that arrives during a flush waits for that and then for its own, so each link of a chain cost up to 0.4 s.

| the section | its waits, each with when it ended |
|---|---|
| p14.t0, from -0.15 s | p13.t9's commit, caught in the stall (1.06); its read of the next line, while p15.t9 committed there (1.47); the older p14.t10's commit (1.79); its own (2.04) |
| p13.t4, from 0.06 s | its first read, while p13.t15 (1.06), p16.t15 (1.47) and p16.t1 (1.54) committed on its lines; p14.t10's commit (1.79); p14.t12's (1.95); its own (2.16) |
| p15.t6, from 0.06 s | its first read (1.28), probably in the queue for admission; its retry's read of a line that p15.t1 committed on (1.67); p14.t10's commit (1.79); its own (2.16) |

The record has no waits as such: we inferred them from the registers and the times. One try in six was a retry, so each process's limit was at its lowest, 16, and nearly half of its threads had no first read yet.

**In the simulator.** A throw-away program ran the load of chaos: nine nodes in three cells, 12 homes, and 4 compute nodes with 30 threads each, starting at that limit.
Slow flushes take 133 to 267 ms, from 1.5 s before the stall until 3.5 s after its start. No node restarts.

| | runs | a run's slowest section: median; worst | runs over 2 s |
|---|---|---|---|
| the stall alone | 30 | 1.00; 1.12 s | 0 |
| slow flushes alone | 30 | 1.17; 1.70 s | 0 |
| **both** | 60 | 1.66; 2.44 s | 5 |
| both, with a fixed limit of 256 | 60 | 1.82; 2.95 s | 16 |
| a try counts as in flight for 100 ms, not for eight lags | 60 | 1.82; 2.80 s | 13 |
| every beaten try's retry claims | 60 | 1.76; 2.89 s | 18 |
| it claims once its section is 150 ms old | 60 | 1.69; 2.77 s | 9 |
| in a crowd it claims only after three losses, however slow | 60 | 1.74; 2.52 s | 12 |
| a turn lapses after 300 ms, not 50 | 60 | 2.66; 4.98 s | 50 |
| after 10 ms | 60 | 1.67; 2.37 s | 8 |
| an older section does not wait for a younger one's turn | 60 | 1.64; 2.39 s | 4 |

So the stall alone costs its own length and 0.1 to 0.3 s more, and `grey.rs` now tests that. The miss needs slow flushes too, and is the same chain of lock waits as above.
The wrong guess was the queue for admission, whose lapse grows with the lag: letting more tries in only lengthens the chains. No change did clearly better than none, and none was kept.
