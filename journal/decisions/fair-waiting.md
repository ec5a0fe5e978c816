# Fair waiting: a busy line holds up only those who need it

On RACK, a program's own linked queues of skewed popularity made 800 sections a second, and on FLEET some waited for 100 s.
[Contention](contention.md) tells how turns, claims and the limit on tries came about. This is what was wrong with them, and what replaced the rules for a "crowd".
Every run is in [fair-waiting.csv](../../bench/results/fair-waiting.csv).

## What waiting cannot cure
With 16,384 queues, the busiest gets about 7% of the updates, and its head serves one section at a time. A section holds it for its dependent reads and its commit:
12 to 14 ms on the simulated rack, or 70 to 85 turns a second. In a closed loop every thread ends up in that line, so the rate falls towards 70 / 0.07 = 1,000 a second,
and 10,000 threads then wait for minutes however fair the line is. A run of 30 s still shows the rate at which the threads drain into it, which is two or three times that.
So four times the old rate, with no long waits, needs shorter turns or [calls](../../docs/guides/calls.md). What can be asked of waiting is that no turn is wasted, that the order is by age,
and that everybody else runs as if the line were not there.

## What went wrong before
| in a line of hundreds | what followed |
|---|---|
| A retry held its claims while it waited. | Each queue that it had popped became as slow as the one that it pushed to. |
| One turn that lapsed or wrote nothing let all the waiters through, as presumed readers. | All but one lost, and came back with claims. |
| A read was answered out of turn after 5 s, even in a line that moved. | Another doomed try every 5 s for each waiter. |
| A read that timed out while the line happened to be locked was "unavailable". | 102 such errors in 16 s, on a healthy home. |
| Waiting tries counted toward their process's limit, and their losses lowered it. | Sections that never touched the line queued behind them. |

## The design
A read that waits behind an older section is *queued*, and then holds nothing but that place: no other claim, no turn, and no part of the limit. A convoy needs somebody who holds and waits, so there is none.
The oldest section is never queued, which is all that the old argument for progress needed. [The protocol](../../crates/core/protocol.md#taking-turns) has the rest.

Weighed on paper and dropped:
- **Every read that waits becomes a claim.** One thread that hangs in a first try would then stop the line, as one in a retry does.
- **An older claim waits for the present turn** instead of robbing it. The two can wait for each other at different homes. It was simpler not to start claims after a queued try.
- **Take the busy lines first, in a fixed order.** The library does not know a section's lines before it has run, and the first head would still be held while the second is awaited.

## Options, on the simulated rack
`cargo run --profile sim -p holdfast-sim --example contention`, one run each. Processors take no time there. Sections a second, with tries a section and the slowest in ms.
"Crowd rules" are claiming only after three losses, and wide reads that take no turns.

| | `rewrite`, 16 MiB, 625 threads | the same, 1,600 threads in 16 processes | the same, 625 threads, 10 ms each way | Zipf 0.7 | Zipf 1 |
|---|---|---|---|---|---|
| before | 19,800; 1.11; 61 | 25,200; 2.82; 142 | 1,270; 1.17; 1,029 | 16,300; 1.20; 242 | 801; 4.28; 927 |
| queued behind two, crowd rules kept | 19,600; 1.11; 57 | | 1,240; 1.19; 1,287 | 19,600; 1.07; 672 | 700; 5.23; 1,438 |
| behind two, no crowd rules | 23,700; 1.11; 81 | 27,800; 1.58; 571 | 1,530; 1.13; 1,103 | 18,000; 1.08; 756 | 534; 2.38; 1,469 |
| behind one, wide reads take no turns | | | 1,300; 1.16; 1,051 | | |
| **behind one, no crowd rules** | **24,700; 1.12; 65** | **53,800; 1.65; 277** | 1,470; 1.14; 1,009 | 20,400; 1.08; 559 | 828; 2.61; 1,428 |
| as built, with the line cache | 25,300; 1.12; 64 | 53,400; 1.64; 163 | | | 897; 2.72; 1,396 |

The slowest section is slower on skewed data. The limit used to make everybody wait alike; now those who need the hot lines do the waiting. At Zipf 0.7, the median of the others fell from 29 ms to 6.

| | before | as built |
|---|---|---|
| one queue, 1,000 threads | 64/s, 3.8 tries, 102 unavailable | 84/s, 2.0 tries (the second follows the timeout), none. 71/s without the line cache. |
| skewed queues, 2,000 threads, seconds 2 to 6 | 1,924/s, 1.50 tries | 2,154/s, 1.06 tries |
| the slowest of those that needed none of the 100 busiest queues | 3,317 ms | 29 ms |

## Real processes
The machine's 32 cores had a load of 60 to 180 from other work, so the same case differed by a factor of two, and none of this settles a target. Every run verified its data.

| BOX, sections a second | before | after |
|---|---|---|
| `queues`, 2,500 threads, 256 MiB, 10 s; before is `ade43b5` | 667; 512, with medians of 3.1 and 3.8 s | 1,383; 1,101, with medians of 13 and 24 ms |
| its slowest section | 11 and 13 s | 13 and 18 s |
| `rewrite`; before is `ade43b5` | 12,200; 13,500 | 21,700; 11,400 |
| with `--fighters 100` | | 11,400; 10,800 |
| with `--fighters 100 --fighters-apart` | | 9,800; 11,800 |
| `rewrite --data 16MiB`, at a load of 120 to 180 | 690 to 2,275, at 2.0 to 3.8 tries | 1,285 to 2,965, at 1.5 to 2.3 tries |

No run of `rewrite` met the p99 gate at that load, with or without fighters. Each fighter committed 3 to 5 times, or 7 to 8. One run with "behind two, no crowd rules" fell to 194 a second, and was not explained.
RACK has not been run.

## Wrong guesses
- **That only a long line should make a section give way,** since giving up claims costs tries. With two ahead as the bar, chains of single waits remained, and 16 processes made half the rate.
- **That the fighters' 100 places in the limit were what slowed `rewrite`.** On the simulated rack the old code lost nothing to plain fighters on one counter (58,400 against 58,300 a second). It takes more fighters than the
  limit, or fighters that lose, and the staged tests have both.
- **That the first version would be quicker on one queue.** It made 24 a second against 64. A read that had timed out and been released was still answered, and that gave the *next* try's place its turn, which nobody used.
  A turn now goes only to the very read that waits for it.
- **That a turn which follows a writer's may be long,** because its holder will probably prepare. One that only read ended without a word, and the line stood for 250 ms. Two seeds with calls missed the bound of 2 s
  by that. Now a turn is long only if the home has told the coordinator to release it (`InLine`).
- **That the line cache had no bearing.** A queued try's commit left the busy line in its process's cache. The next sections took it from there, skipped the line, lost, and brought the limit down to an eighth.

## Open
Seeds with calls still miss the bound of 2 s. With `--calls --regime one-at-a-time --from 4000 --seeds 800`, ten did at `9df677f`, just before this change, by up to 3.35 s. Nine do at `c59a2c8`, and seed 4654 takes 7.8 s.
With `--calls --from 5000 --seeds 900`, none did before, and 5180, 5395 and 5779 do now. None of them has been diagnosed.
Nor has seed 5188 there, a reckless storm in which the oracle finds no commit for a try that was told it had committed.
