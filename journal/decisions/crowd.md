# The crowd: what twenty busy lines can serve

With 200 programs on 12 homes, 3% of sections took over 2 s on real processes, and up to 7.7 s, nearly all of it waiting for two dozen lines.
**The main cause was the nodes' pacing,** and the order by age was the lesser one. See [the cure](#the-cure). On slow machines [few-busy-lines](../bugs/few-busy-lines.md) stays open.

Every figure before that section is simulated, so processors take no time. The load is that of `testing/sim/tests/suite/crowd.rs`, with 1.25 to 2.5 ms each way and flushes of 4 to 8 ms.
[trials/crowd.patch](../trials/crowd.patch) applies to `a9594b47`. It has the switches, the program that measures, and the ideal scheduler.

## Why the waits are so far above the mean
The mean mixes two kinds of section. Readers, and writers that need no busy line, hardly wait. So nearly all 200 programs are in the other kind, the *busy writers*, which are 58% of the sections.
Those finish 195 a second, so their mean is 200 / 195 = 1.0 s in any order. Their median is 1.15 s, and the slowest takes 1.7 s. Nobody starves: perfect fairness would gain a factor of 1.6.

The check on real processes also counts 400 threads that each rewrite a line of their own, up to 1,300 times a second in all. That makes the slow ones look rarer still.

## What the lines could serve
A *hold* is the least time for which a section keeps its lines: a round trip and a commit. We take it as 20 ms, from the commit's 16, and did not measure it.
An average section writes 0.91 busy lines and only reads 0.39. The ideal scheduler knows each section's lines in advance, and costs nothing.

| | sections a hold | a second | slowest, in holds |
|---|---|---|---|
| every line always written, and reads free | 22 | 1,100 | |
| ideal: start whoever has all its lines free, oldest first | 16.3 | 820 | 49 |
| ideal: the same, but a section reserves its lines once it has waited 40 holds | 7.0 | 350 | 83 |
| ideal: strictly by age | 5.7 | 280 | 77 |
| the real protocol, before this change | 6.7 | 335 | 83 |

**The order by age is the limit.** An old section that waits for one line keeps its others idle, and such waits form chains. The protocol already beats the strict order, because a queued section gives way.
An order that reserves nothing would serve 2.4 times as many, and even its slowest section would be quicker. There is little in between: once some sections reserve, all wait longer, and soon all reserve.

## Options
Seed 1, 5 s after 2 s of warming up, one run each. Seeds differ by 7% in rate. Tries and times are the busy writers'.

| switch | what it does | sections a second | tries | slowest ms |
|---|---|---|---|---|
| none | | 313 | 5.52 | 1,778 |
| **`AGAIN`** | after a queued round of claims, ask for all of it again | 334 | 3.99 | 1,476 |
| `AGAIN=2` | the same for turns too | 325 | 3.63 | 1,607 |
| `UNION` | a retry also asks for every line that it was ever queued for | 344 | 5.33 | 1,519 |
| `EARLY` | claim from the first loss | 301 | 5.32 | 1,823 |
| `SCOUT` | a try that was queued takes no further turns | 319 | 5.15 | 1,712 |
| `WLOCK` | a turn waits for readers' locks too | 320 | 5.56 | 1,634 |
| `SH` | a shared claim holds up turns | 325 | 5.28 | 1,657 |
| `NOREAD` | an unused turn lets no readers through | 320 | 3.96 | 1,962 |
| `LOCKQ` | give way at a lock, as behind an older section | 306 | 6.83 | 1,885 |
| `FREE=12` | no turns or claims for twelve tries | 300 | 15.57 | 1,752 |
| `KEEP` | keep claims at other homes while queued | 262 | 3.79 | 1,768 |
| `POLITE=3` | never rob a younger section | 223 | 5.20 | 3,268 |
| `AGAIN`, `UNION`, `EARLY` and `SCOUT` | | 363 | 2.80 | 1,466 |

The four together gained 11% on seeds 2 to 4. But `EARLY` and `SCOUT` raise the tries on linked queues from 1.05 to 1.22, and `SCOUT` jumps lines. `UNION` adds 3% to `AGAIN`, and would claim lines that a retry has left behind.

## What was built, and taken out
`AGAIN`, in `cc36c835`, for rounds of up to 64 KiB. A try used to run on with answers whose claims it had given up. It found them stale one by one, or lost at its commit, while its last line stood idle.

| 8 s each, seeds 1 to 4 | before | after |
|---|---|---|
| sections a second | 327, 326, 349, 339 | 335, 348, 358, 350 |
| tries | 5.40, 5.62, 5.43, 5.47 | 3.96, 4.05, 3.92, 4.05 |
| slowest ms | 1,778, 1,657, 1,626, 1,619 | 1,562, 1,619, 1,428, 1,521 |

| one run each: rate, tries, slowest ms | before | after |
|---|---|---|
| the crowd, with objects in several parts | 304; 5.63; 1,809 | 333; 3.92; 1,610 |
| the crowd, with commits of 60 ms | 104; 5.32; 5,106 | 110; 3.93; 4,861 |
| `contention rewrite`, 625 threads, 4,096 keys, Zipf 1 | 668; 5.93; 1,320 | 776; 3.95; 1,123 |
| the same, with even keys | 37,400; 1.45; 78 | 37,300; 1.45; 86 |
| `contention queues`, 1,000 threads | 2,079; 1.05; 2,895 | 2,052; 1.05; 2,892 |

A repeated round costs the homes reads, as the retry that it replaces did. Messages were not counted.

With it, a bystander in the case of [limping-seeds](../bugs/limping-seeds.md) at 120 ms took 6.3 s, where it had kept the bound just before. That may be only a shift in timing, but nobody traced it, and 4% is not worth the doubt.

## Wrong guesses
- **That wasted tries were the cost.** Halving them gained a tenth.
- **That robbing a younger section wastes its turn.** It does, but waiting for it idles all the older one's lines, which is worse.
- **That plain optimism would come near the order that reserves nothing.** It gained nothing, probably because a program learns of a free line a round trip late, and a losing prepare locks its other lines.

## The cure
[trials/scheduler.patch](../trials/scheduler.patch) applies to `722cc118`. It has the switches, and [trials/scheduler.cpp](../trials/scheduler.cpp) is a second ideal scheduler.

### Nodes rested for 10 ms a round
We had only simulated the crowd. On 16 quiet cores, half of them idle, a stamp took 6 to 10 ms. A node with many peers rests once it has sent more packets than its allowance, so that the next ones are fuller.
But 200 programs that each wait for one small answer fill no packet, however long it rests. So a packet below 1,000 bytes now counts in proportion, and at least a quarter.
We kept that floor for networks that charge by the packet, and did not time it on one.

### A scheduler
[protocol.md](../../crates/core/protocol.md#the-scheduler) describes it. The first ideal scheduler ran in rounds, where all lines come free together. With holds of random length, large sections starve unless some reserve:

| who reserves its lines | sections a hold | slowest, in holds |
|---|---|---|
| nobody | 14.0 | 1,850 |
| whoever is first in line for all its lines | 13.2 | 98 |
| whoever has been overtaken 16 times | 8.5 | 72 |
| **the first in line, and anybody against those that have waited under 0.7 times as long** | 10.0 | 58 |

Quick sections that overtake freely come back as large ones, so the large ones' line grows. Holding them back costs rate, and shortens the tail.

| simulated, objects in several parts, one run each | sections a second | tries | slowest ms |
|---|---|---|---|
| no scheduler | 311 | 5.6 | 1,787 |
| from the first loss | 517 | 2.4 | 1,200 |
| **that, if it has met several busy lines** | 492 | 2.5 | 1,378 |
| from the second loss | 498 | 3.0 | 1,272 |
| without the rehearsal | 374 | 2.5 | 1,680 |
| without the rule about those that have waited longer | 579 | 2.5 | 1,542 |
| the next start when the commit has ended, not when its prepares leave | 385 | 2.3 | 1,774 |

We chose the third, since sections on one busy line then take their turns as before.

### Each change by itself, on real processes
The same load over loopback, on 16 cores of BOX, for 9 s from a cold start. These are timings, and their records were not checked.

| one run each | writing sections a second | slowest ms |
|---|---|---|
| before; again | 134; 146 | 3,514; 2,704 |
| the scheduler alone, from the second loss; again | 164; 193 | 4,183; 3,293 |
| the pacing alone | 344 | 1,306 |
| both, from the second loss, while the host was busy | 462 | 2,007 |
| both, from the first loss | 587 | 815 |
| both, from the second loss, with no floor under a packet's count | 623 | 776 |
| **as built,** with that day's other work, three seeds | 632; 573; 594 | 776; 803; 766 |

Alone, the scheduler made the tail worse. It was on the root's node then, which rested most. It is now the last home's leader.

### What is left
- A cold allocation takes five round trips in a row, while the try holds its lines. A scheduled try now uses the stripe that its process took last. That was not timed by itself.
- On four cores the crowd collapsed before these changes, with most of the time in the programs' I/O threads. We did not run that again.
- The test of a program that waits 120 ms for its core failed again. It had passed by luck: without the scheduler, six of eight waits from 110 to 140 ms failed.
  The program kept being cleared of limping. It is now cleared only below 50 ms. The test passes, and the other waits were not run again.
