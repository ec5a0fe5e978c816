# The crowd: what twenty busy lines can serve

With 200 programs on 12 homes, 3% of sections took over 2 s on real processes, and up to 7.7 s, nearly all of it waiting for two dozen lines.
**That is not cured.** One small change saved a quarter of the tries and raised the rate by 4%, and was taken out again. [few-busy-lines](bug-few-busy-lines.md) stays open.

Every figure below is simulated, so processors take no time. The load is that of `testing/sim/tests/suite/crowd.rs`, with 1.25 to 2.5 ms each way and flushes of 4 to 8 ms.
[trials/crowd.patch](trials/crowd.patch) applies to `a9594b47`. It has the switches, the program that measures, and the ideal scheduler.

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

With it, a bystander in the case of [limping-seeds](bug-limping-seeds.md) at 120 ms took 6.3 s, where it had kept the bound just before. That may be only a shift in timing, but nobody traced it, and 4% is not worth the doubt.

## Wrong guesses
- **That wasted tries were the cost.** Halving them gained a tenth.
- **That robbing a younger section wastes its turn.** It does, but waiting for it idles all the older one's lines, which is worse.
- **That plain optimism would come near the order that reserves nothing.** It gained nothing, probably because a program learns of a free line a round trip late, and a losing prepare locks its other lines.

## What could cure it
Neither has been built.
- **Start a section only when all its lines are free.** That takes one place which knows all the busy lines and who wants them. An overtaken section knows its lines from its last try, and could ask there for advice. At a round trip more for each hold,
  the table suggests twice the rate, and a slowest section of 0.7 times today's. An executor is such a place already, for [calls](../docs/guides/calls.md).
- **Shorten the hold.** Every figure scales with it. Passing a line on before its write is durable would hide the flush, but changes what a failing try may see: see [contention](contention.md#releasing-locks-early).
