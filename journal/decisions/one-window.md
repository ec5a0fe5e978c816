# One window, and one reservation

[Holding the tail of each wait](held-requests.md) had cured the collapse of wide sections on skewed keys. It had been measured on little else, and it left two limits on tries and two kinds of place in line.

## What still fell under overload
`bench/linked/accounts` and the simulator's `contention keys` were written to find out. In the simulator, eleven such loads kept their rate with 5,000 threads: 1 to 12 keys, Zipf 0 to 1.2, with and without prefetches, in 2 to 16 processes.
On real processes, one did not: popular keys side by side. Each round of a lane looked up every read that it had sent for every long line, and that was a third of the lane's time. Now an answer stirs its own lines, and only a sweep visits all.

Four clusters of three nodes, in memory, each on eight of 32 quiet cores. Old and new took turns, three times, and every run verified. The overloaded runs are flat out, since an open loop above its capacity soon uses all threads.
They were measured for 4 s after 5. Sections a second, with all of this page's changes together:

| | | the best of 4 to 625 threads | 5,000 threads | kept, % |
|---|---|---|---|---|
| `accounts --zipf 1.1 --picks 4 --packed` | before | 1,244; 1,260; 1,262 | 770; 813; 826 | 62; 65; 65 |
| | after | 1,230; 1,226; 1,239 | 1,258; 982; 1,134 | 102; 80; 92 |
| `accounts --accounts 1 --picks 1` | before | 1,079; 1,073; 1,024 | 886; 876; 868 | 82; 82; 85 |
| | after | 1,064; 986; 1,026 | 835; 860; 943 | 78; 87; 92 |
| `rewrite --data 16MiB` | before | 9,313; 9,342; 9,440 | 9,081; 8,560; 8,610 | 98; 92; 91 |
| | after | 9,401; 9,688; 9,291 | 8,361; 8,517; 8,836 | 89; 88; 95 |
| `rewrite --data 256MiB --zipf 0.9` | before | 10,742; 10,989; 11,374 | 13,038; 11,022; 11,269 | 121; 100; 99 |
| | after | 11,405; 11,464; 11,680 | 10,985; 10,864; 11,098 | 96; 95; 95 |

What the single counter loses was not traced. In the simulator it loses nothing.

## Long walks
On RACK, a warm `trees` made 6,300 sections a second beside `rewrite`'s 76,800. In its slow log, one upper node served nobody for 5 s, which is when a home answers out of turn.
`contention tree --machines 6 --processes 8 --keys 65536 --latency-us 5000` is a small, crowded version, and it loses its rate under overload too. We found two faults:

- **Any lock passed for one in doubt.** A read that may be behind such a lock is not queued, so that it times out. But readers keep the upper nodes locked all the time, so retries kept their places while they waited. Now their locks count only while some try at that home is overdue. In the runs below, that held for writers' locks too. That this caused the 5 s is inferred from the code.
- **Plans of 150 pages filled the scheduler,** so each lane had only four sections competing. Now a long walk names what it writes, and the reads that have held it up.

| simulated, one run each of 6 to 12 s: a second; slowest in s | 600 threads | 2,000 threads |
|---|---|---|
| before | 908; 2.8 | 596; 7.3, in 12 s |
| the first cure | 1,065; 3.3 | 655; 7.9 in 12 s, and 435; 6.3 in 9 s |
| and long walks are never scheduled | | 680; 4.6 |
| or 64 of each lane compete, whatever their size | | 701; 4.0 |
| **both cures** | 985; 1.9 | 796; 4.8, in 7.5 s |

The runs are short and of unequal lengths, so they show only a direction. [RACK showed no gain](../runs/rack-linked.md#after-the-cures-for-long-walks).

**Where the cores are the limit, this may cost rate.** `trees --entries 60000 --parts 2` on four crowded cores, in turn. The new build had no link-time optimization, and the run with 16 threads suggests what that costs:

| a second; slowest in s | before | with all of this page's changes |
|---|---|---|
| 625 threads | 2,498; 2,242; 2,725, and 2.3; 3.3; 2.9 | 1,580; 1,711; 1,987, and 2.3; 2.1; 2.1 |
| the same, before with no limit on tries, and after with a fixed one of 64 | 2,628; 2,336, and 2.8; 4.3 | 2,062; 2,037, and 1.8; 1.5 |
| 16 threads | 1,797 | 1,536 |

That leaves about a sixth unexplained. Lifting the old limit cost nothing there, so we suspect the shorter plans, which let more walks compete. [Like builds on a quiet machine](../runs/checks-0.4-lines.md#speed) did not bear that out.

## One window
**This was undone.** [With like builds on quiet cores](../runs/checks-0.4-lines.md#speed), the price below was also a quarter of the rate, and it broke the bound of 2 s with no fault. This page's other figures were taken without the limit.

[The limit](contention.md#the-limit-on-tries-in-flight) fell while over 12% of tries were retries. It dates from when a loser held its lines while it waited. Since then a queued try gives way, and the scheduler starts the losers.

| option | verdict |
|---|---|
| One window, which halves for each step of delay or of losses, whichever is more | On paper only. At 16 tries its sample of losses lags by many windows, so it would swing. |
| **Delete the limit** | Chosen at first. Where lost tries really use up the machines, requests queue, and the window closes anyway. |

| sections a second; tries | with the limit | without |
|---|---|---|
| `rewrite --data 16MiB`, 64 threads, in the runs above | 6,618; 6,404; 6,179, at 1.12 | 8,984; 8,652; 8,380, at 1.32 |
| simulated: six of 1,000 keys, 256 threads in two processes | 988; 1.68 | 2,079; 2.69 |
| simulated: eight of 2,000 keys, 256 threads in 16 processes | 3,043; 2.19 | 3,075; 2.22 |

**The price** is the tail, where conflicts are common and the cores are few. `rewrite --data 128MiB` on four crowded cores, one run each:

| a second; p99 in ms | with the limit | without | a fixed limit of 64 |
|---|---|---|---|
| 625 threads | 8,028; 135 | 10,349; 186 | 6,412; 167 |
| 5,000 threads | 7,719; 1,106 | 7,387; 3,817 | 7,685; 860 |

## One reservation
A turn had a life of its own. It lapsed by itself after 50 ms, unless it had waited among others: then its coordinator was told, and it had 250 ms. Each tick searched the queues for such turns, and executors ignored those that nobody would release.

Now the coordinator is told of every turn, so a section has one reservation at a home, with one expiry. A first try's is a claim's with a bound of nothing. [The model](../../testing/model/src/reservations.rs) came first.
It costs one small message for each read that meets a lock, and a lone turn of a slow body may last 250 ms. Seven simulated loads, with 64 and 500 threads, changed by -2 to +4%.
It also cured [throwing-calls-slow-others](../bugs/throwing-calls-slow-others.md).

A turn and a claim still differ in what they refuse, and on paper they must. A first try does not know whether it will write. As an exclusive claim, its turn would wait behind every long reader of a tree's root, and fail every adder of a counter that it only reads.

## How near the bound
Simulated, with hops of 0.4 to 0.8 ms and flushes as long. Commits a second on the busiest line, with 64 threads:

| | a second | a turn, ms | what it holds besides the commit |
|---|---|---|---|
| one counter | 226 | 4.4 | nothing: the answer, a stamp, the prepare and its replication |
| two keys of 10,000, Zipf 1 | 148 | 6.8 | the vote and the decision, and one read or confirmation: two round trips, 2.4 ms |
| four such keys, prefetched | 152 | 6.6 | the same |
| linked queues | 71 | 14 | the vote and the decision, and six to eight dependent reads |

So the line is hardly ever idle, and a turn is its section's own round trips. Only a call, or reading a line's bytes before they are durable, would shorten it.
A section with many independent reads and one busy line could fetch them together after a rehearsal. That would cost each a second run of its body, and was not built.
