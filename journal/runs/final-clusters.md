# Release 0.4 on many machines

## The questions
One machine cannot answer these: its packets cost a tenth as much, and its nodes share one disk.

| set-up | question |
|---|---|
| RACK | With the limit on tries back, is `trees` still slower than with `3d4daf35`? What do `rewrite` and `queues --calls` make, in turn with it? |
| RACK | Does a limping run keep 80% of its rate, and the 2 s? Did the smaller sections speed a restore up? Does a cluster of `3d4daf35` upgrade under load, and go back? |
| FLEET | At what rate does a faulty run of each build pass every gate, beside the yardstick? Do `queues --calls` and `trees` keep the 2 s in one? |
| THOUSAND, on 250 machines | Does a faulty run of the committed code make 40,000 a second, with no section over 2 s and no needless election? |
| FUNNEL | Does it pass the gates at 100,000 a second, with a program killed each minute? |

## The answers
Nothing was lost, and every finished run verified.

| target | measured | |
|---|---|---|
| RACK: a limping run keeps 80%, and the 2 s | 99%, and 1.3 s | met |
| An upgrade from 0.3 under load, and back | the slowest section took 0.7 s | met |
| FLEET: the median at half load is no higher than the yardstick's | 0.97 of it | met |
| FLEET: 90% of the yardstick flat out | 74% | **missed** |
| FLEET: a faulty run passes at 1.7 times 0.3's rate | neither passed the p99 gate, at 32,000 a second | **not shown** |
| `queues --calls`: half of `rewrite`, and the 2 s | 0.40 and 3.8 s on RACK; 0.16 and 8.3 s on FLEET | **missed** |
| `trees`: the same | 0.09 and 17 s on RACK; 0.005 and 65 s on FLEET | **missed** |
| A backup and a restore, 8 times as fast as 0.3's | 6.8 and 2.9 times | **missed** |
| THOUSAND: 40,000 a second, and the 2 s | 38,200, and 7.1 s | **missed** |
| FUNNEL: the gates at 100,000 a second | 58,200, with a p99 of 375 ms and 1.5 s | **missed** |

## Method
The runs are from 2027-01-10. **0.4** is `37a14dbd` as `make dist` builds it, with a profile. **0.3** is `3d4daf35`, which had none. Later commits have not run on these machines.

The machines were shared virtual ones, whose network is a tunnel on their own cores. Each set-up had one draw, and RACK two. The RACKs, FLEET and FUNNEL ran at the same time, on machines of their own, and may have shared hosts.
*Stolen* is the share of the time that hosts took from the mean machine and from the worst, in per cent, while a run was measured.

Runs in turn used two clusters on one disk, both with `--log-limit 4GiB`, of which one was idle. Faulty and limping runs had one cluster, with its defaults.
**Every run that is listed verified its data.** Those of `trees` and `queues` left out the check for leaks. The rows are in [bench/results](../../bench/results), under sittings that begin with `last-`.

## RACK
16 machines of 4 cores, 32 homes, 10,000 threads flat out. Runs of 20 s, after 3 s for `rewrite`, 5 for `queues` and 30 for `trees`. The yardstick linked all to all, and ran first and last.

| | | a second | median, ms | p99, ms | slowest, s | stolen |
|---|---|---|---|---|---|---|
| the yardstick | | 78,800; 104,800 | 70; 79 | 622; 309 | 3.9; 3.0 | 9 to 12; 54 |
| `rewrite`, 16 GiB | 0.3 | 78,800; 79,700; 85,600 | 106; 113; 106 | 354; 311; 281 | 1.0; 0.8; 0.7 | 5 to 6; 41 |
| | **0.4** | 85,100; 89,500; 88,900 | 110; 106; 106 | 272; 237; 251 | 0.8; 0.6; 0.7 | 6; 38 |
| `queues --calls`, 16 GiB | 0.3 | 14,300; 11,300; 11,900 | 72; 86; 88 | 31,700; 22,000; 16,100 | 50; 41; 33 | 8 to 11; 42 |
| | **0.4** | 35,800; 31,300; 35,300 | 141; 162; 180 | 975; 1,147; 1,147 | 1.9; **3.8; 3.3** | 7 to 10; 54 |
| `trees` | 0.3 | 7,600; 6,800; 7,400 | 1,327; 1,180; 950 | 3,375; 4,588; 4,391 | 4.2; 5.5; 5.1 | 5 to 8; 20 |
| | **0.4** | 9,900; 7,600; 8,200 | 737; 885; 844 | 3,768; 6,226; 4,096 | **6.7; 17.2; 9.7** | 6 to 7; 29 |
| `trees`, on other trees | 0.3 | 10,300; 6,700; 6,800 | 680; 1,327; 1,081 | 3,473; 3,899; 5,571 | 5.1; 4.7; 7.2 | 5 to 8; 43 |
| | 0.4 with no profile | 8,100; 7,300; 8,400 | 926; 1,131; 770 | 4,260; 4,653; 5,243 | **6.4; 9.2; 13.9** | 5 to 9; 38 |
| `trees`, 1,024 threads; 2,560 | 0.4 | 6,800; 8,400 | 133; 221 | 471; 1,131 | 1.2; 1.98 | 9 to 10; 50 |

Ratios here and below are of the medians of the runs.

- **`rewrite` makes 1.12 times** 0.3's rate.
- **`queues --calls` makes 3.0 times** 0.3's, and 0.40 of `rewrite`'s, where the target is half. It [misses the 2 s](../bugs/executor-saturates.md) in two runs of three. Loading it took 98 s against 68, once each.
- **`trees` no longer loses in rate,** with 1.11 times, and five pairs of six. That is 0.09 of `rewrite`'s. **Its slowest section is worse in all six pairs,** by 1.3 to 3.1 times: [long-walks-convoy](../bugs/long-walks-convoy.md).

The rest of this section ran on the second draw, where the yardstick made 131,100 a second.

### A limping run
**It meets its target** of 80% of the rate, with no section over 2 s on the other machines. 0.4, with pauses of 230 ms, for 240 s. Each limp lasted 30 s, on another machine. Stolen: 4; 18.

| limp | the others' rate, before; during | their slowest, s | the limping machine's own, s |
|---|---|---|---|
| 120 ms late | 33,500; 33,600 | 1.28 | 19.5 |
| 100 Mbit/s | 33,900; 33,800 | 0.95 | 34.2 |
| 64 busy loops | 33,800; 33,600 | 0.33 | 0.26 |
| 20 disk operations a second | 34,300; 34,500 | 0.27 | 0.18 |

### Backups and restores
**Both miss the target of eight times.** The method is [the earlier one](large-data-on-16.md): a folder on MooseFS for 0.4, and a quarter of the data in one local file for 0.3. Each backup ran beside `rewrite` flat out. Stolen during those: 5 to 8; 39.

| | 0.3, 4 GiB: seconds | MiB/s | 0.4, 16.1 GiB: seconds | MiB/s | times as fast |
|---|---|---|---|---|---|
| backup | 12.0; 22.5; 22.6 | 182 | 15.2; 13.4; 13.1 | 1,230 | 6.8; by pairs 3.2 to 6.9 |
| restore | 43.8; 46.8; 44.0 | 93 | 61.5; 79.1; 58.1 | 268 | 2.9; by pairs 2.4 to 3.0 |

The restore makes 268 MiB/s where it made 140, but 0.3's rose from 53 to 93 too. So this draw explains most of that, and **the smaller sections gained a tenth at most.** At 17 MiB/s for each machine, 2 TB on 64 would take half an hour, if it grows with the machines.
Beside 0.4's backups the slowest section took 1.6 s. Each restored cluster was verified, with the run that its backup had cut through.

### An upgrade
A cluster of 0.3 with 4 GiB, under `rewrite` with pauses of 300 ms. `holdfast restart` took it to 0.4 in 39 s, and back in 51 s, under programs of 0.3. Under programs of 0.4 it went on again in 62 s, and `upgrade --finish` took 0.9 s.

| | a second | median, ms | p99, ms | slowest, s | acknowledged, and found exactly once | stolen |
|---|---|---|---|---|---|---|
| there and back, 150 s | 27,900 | 50 | 162 | 0.71 | 4,189,049 | 7; 27 |
| on again, and the finish, 90 s | 28,500 | 47 | 117 | 0.39 | 2,567,960 | 6; 17 |

## FLEET
64 machines of 4 cores, 128 homes, 64 GiB and 40,000 threads. Runs of 15 s after 3 s, in turn. The yardstick ran once at each load, for 10 s: first, but with pauses of 1,200 ms between the faulty runs. Stolen: 5 to 11; 34 to 60.

| pauses | | thousands a second | median, ms | p99, ms | slowest, s |
|---|---|---|---|---|---|
| none | the yardstick | 360 | 89 | 417 | 8.2 |
| | 0.3 | 246; 227; 214 | 136; 140; 140 | 514; 602; 1,065 | 4.6; 3.7; 5.0 |
| | **0.4** | 266; 284; 255 | 126; 125; 117 | 504; 393; 721 | **2.9;** 1.2; **7.0** |
| 220 ms, half load | the yardstick | 141 | 56 | 180 | 0.5 |
| | 0.3 | 132; 130; 131 | 70; 66; 72 | 274; 379; 248 | 1.1; 1.8; 1.2 |
| | **0.4** | 131; 142; 145 | 55; 55; 50 | 598; 180; 153 | **4.9;** 0.7; 0.7 |
| 400 ms | 0.3 | 85 | 60 | 180 | 0.8 |
| | **0.4** | 88 | 48 | 142 | 0.4 |
| 600 ms | the yardstick | 61 | 52 | 176 | 0.6 |
| | 0.3 | 60 | 54 | 196 | 0.8 |
| | **0.4** | 62 | 41 | 132 | 0.7 |
| 1,200 ms | the yardstick | 32 | 48 | 99 | 0.2 |
| | 0.3 | 32 | 45 | 111 | 0.3 |
| | **0.4** | 32 | 35 | 91 | 0.4 |

- **At half load the median meets its target:** 0.97 of the yardstick's, where 0.3 has 1.24.
- **Flat out it makes 1.17 times 0.3's rate, and 74% of the yardstick's,** where the target is 90%.
- Two runs flat out and one at half load missed the 2 s with no fault. They were not traced, and are counted under [stall-at-full-load](../bugs/stall-at-full-load.md).

### Faulty runs
Each lasted 300 s, and lost a machine each minute for 10 s: a power loss, a cut of the root's leader, a pause of another of the root's replicas, a power loss of the root's leader, and a cut.
Programs were started again with their machines. The latencies leave out the struck machines' programs.

| | pauses | a second | median, ms | p99, ms | slowest, s | changes of leader | stolen |
|---|---|---|---|---|---|---|---|
| `rewrite`, 0.3 | 1,200 ms | 31,400 | 57 | **240** | 1.26 | 32 | 12; 49 |
| `rewrite`, **0.4** | 1,200 ms | 31,900 | 43 | **137** | 0.93 | **150** | 12; 31 |

**Neither build passed the p99 gate, so this draw cannot show the target of 1.7 times.** We chose the only load at which a short run had passed, and tried no lighter one. The yardstick passed there by 1 ms, with no fault.

**0.4 moves its homes far more often.** A node was found to limp 37 times, against 4, handed its homes over, and mostly got them back within a minute. In the seconds around those verdicts, hosts took a median of 44% of that machine, and under 20% only once.
So the machines were slow indeed. The moves may be why the p99 is lower, but no run shows that by itself.

### Linked data
**Both loads miss both targets by far:** half of `rewrite`'s rate, and no section over 2 s. One run each. Those flat out lasted 20 s. `trees` had 30 s of warming, which on 64 programs left it half cold. Stolen: 8 to 11; 35 to 48.

| | | a second | of `rewrite`'s | median, ms | p99, ms | slowest, s | round trips |
|---|---|---|---|---|---|---|---|
| `queues --calls`, flat out | 0.4 | 42,900 | 0.16 | 119 | 3,670 | **6.7** | 5.6 |
| faulty, pauses of 1,050 ms | 0.4 | 32,900 | | 104 | 909 | **8.3** | 5.8 |
| `trees`, flat out | 0.3 | 580 | | 54,000 | 84,900 | 87 | 135 |
| | 0.4 | 1,460 | 0.005 | 24,400 | 52,400 | **65** | 94 |
| faulty, pauses of 4 s | 0.4 | 4,900 | | 1,589 | 29,100 | **44** | 27 |

- **`queues`** had four faults, since we planned the fifth too late. The first was a power loss of the only busy executor's machine, which cost 3.2 s. The next three cost 2.6, 3.0 and 4.5 s.
  The 8.3 s came before any fault, while four nodes were found to limp. Two other spells with no fault reached 2.1 and 3.5 s.
- **`trees` collapses on 64 machines, with either build.** Flat out it makes under a fifth of what 16 machines make, and pauses of 4 s more than treble that. With them, spans of 10 s made 1,200 to 9,100 a second, and each had a section over 2 s.
  One program that we had not struck was fenced. We did not trace that.

## THOUSAND
**All four targets are missed:** 40,000 a second, no section over 2 s, no needless election, and a median of at most 1.6 times the yardstick's.

1,000 nodes on 250 machines of one core, 250 homes, 64 GiB, and pauses of 700 ms. Each machine ran one program of 160 threads, where the set-up has four of 40. One run each; 0.3 did not run.
The faults were those of FLEET. The yardstick ran first, for 15 s, on a grid of 5 x 5 x 10 with a period of 10 ms.

| | a second | median, ms | p99, ms | slowest, s | stolen |
|---|---|---|---|---|---|
| the yardstick, with no fault | 44,600 | 153 | 1,277 | 3.2 | 9; 57 |
| **0.4, faulty, 300 s** | **38,200** | **279,** or 1.8 times | 1,278 | **7.1** | 7; 47 |

All 11,787,164 acknowledged sections were found exactly once. The slowest came before any fault, and 180 of the 300 seconds had a section over 2 s. The worst after each fault took 3.2 to 6.7 s.
Of 24 elections, 15 were for the faults or gave a group back afterwards. **Nine were needless:** hand-overs from nodes that limped or were silent, and back again. The cores were 30% idle.
[The trial build](thousand.md#the-second-draw) had 38,800 a second, 9.7 s and 19 needless elections, on another draw.

## FUNNEL
**The target of 100,000 a second within the gates is missed,** on a draw where 0.3 is slower still. No rate that we tried passed the p99 gate. An earlier draw [passed at 107,800](scale.md#funnel). The yardstick has no such shape.

12 machines of 8 cores with two nodes each, in one cell, and 200 programs of 50 threads on 50 machines of 2 cores; 16 GiB. Runs of 10 s, unless noted. Only 0.3 had `--log-limit`. Stolen: 6 to 9; 29 to 51.

| pauses | | a second | median, ms | p99, ms | slowest, s |
|---|---|---|---|---|---|
| 50 ms; the last two of each in turn | 0.3 | 49,200; 48,600 | 135; 143 | 418; 375 | 1.2; 0.9 |
| | 0.4 | 63,900; 60,600; 50,000 | 94; 103; 126 | 268; 307; 442 | 0.7; 1.1; 1.3 |
| 150 ms | 0.4 | 45,900 | 63 | 150 | 0.5 |
| 35 ms | 0.4 | 73,400 | 93 | 239 | 0.6 |
| none | 0.4 | **38,500** | 213 | 1,057 | **2.6** |
| **35 ms, for 300 s, with a program killed each minute** | 0.4 | 58,200 | 121 | 375 | 1.48 |

That last run found all 17,632,111 acknowledged sections exactly once, and 85 more that the killed programs had not heard of. Five times a home was handed over because its node limped, and then handed back.
On the slower of two homes' machines that we looked at, the home's thread took 85% of a core, and the tunnel's two threads 60 and 69%.

**Loading from all 200 programs failed once.** It took 135 s, and two programs gave up on a section after 120 s. Idle loaders redo the pieces of slow ones, so many sections of 1 MiB wanted the same lines, and programs were found to limp.
That matches [limping-program-starves](../bugs/limping-program-starves.md), and was not traced further. The next run on that cluster was stopped while it audited the broken one, and has no figures. Twelve programs loaded a fresh cluster in 40 s.
