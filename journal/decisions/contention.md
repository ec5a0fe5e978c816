# Contention: queueing, backing off, and how many tries to let in

Figures are sections a second from `bench/cases` on a quiet 32-core machine, in single runs of 2 or 3 s, where the same case can
differ by 30%. [journal/runs/contention.md](../runs/contention.md) has every run. The losing designs are behind `HOLDFAST_TRIAL` in
**9be20c0** (first in 70d2784), and were removed in 4634657.

## Backing off against queueing at the homes
*Back-off:* a read waits only for prepared writes, nobody claims anything, and a loser sleeps for a random time up to 2 ms,
doubling to 512 ms. *Queueing:* first tries take turns, and a retry claims what it reads, oldest first (`home/claims.rs`).

| | back-off | queueing |
|---|---|---|
| `rewrite` | 26,900; 52,200 | 34,300; 48,100 |
| `rewrite --zipf 0.5` | 26,600; 56,700 | 36,700; 58,200 |
| `dispatch` | 27,200; 39,700 | 33,900; 62,700 |
| one counter, 625 threads | 789, **8.5 tries**, 1 to 123 sections a thread | 945, 1.0 tries, 6 or 7 a thread |
| a slow section over 100 hot pages | **committed only once the others had stopped** | 2 tries, 463 ms |
| `rewrite --data 16MiB` | 23,700, **slowest 3.1 s** | **6,500**, slowest 0.33 s |

`route` never loses, so it is the same either way. Where conflicts are rare the noise is larger than any difference.
Back-off starves, so it could not be the answer.

**Wrong guess:** that queueing would then win outright. On 16 MiB, where any two sections conflict one time in 70, it made a quarter of
back-off's rate. A retry holds its other lines while it waits for one, and a first try holds its turn at one home while it waits at
another. So waits chain up into convoys, and the homes idle. We took that apart in steps:

| `rewrite --data 16MiB`, 625 threads | sections/s | p99 ms | slowest ms |
|---|---|---|---|
| queueing, 256 tries in flight a lane | 6,500 | 199 | 327 |
| the limit adapts | 11,800; 10,600 | 124; 133 | 207; 214 |
| and a section claims only after three losses | 15,200; 16,000 | 121; 101 | 279; 302 |
| **and reads of over two pages take no turns** | **18,100** | **47** | **59** |
| claims after three losses, but 256 in flight | 7,100 | 317 | 566 |
| back-off, the limit adapts | 20,900 | 54 | 2,316 |

With `--zipf 1` the chosen design made 21,500 (slowest 53 ms), back-off 20,400 (3.0 s), and the first design 12,200. There, claiming
late alone gained nothing: 16,700 against 18,300. On a busy machine, claiming after six losses or pausing between the early tries
added under 8%, so neither was kept.

(These two rules [have since gone](fair-waiting.md).) The last two steps apply only *in a crowd*: while 8% or more of a lane's tries are retries. Otherwise a retry claims at once, which
is what a section with a long body wants.

## The limit on tries in flight
It was [deleted for a while](one-window.md#one-window).

A fixed 256 a lane was too many above, and too few on 16 real machines, where 1,024 gave 10% more. With 4,096 threads on 1 GiB:

| limit | 64 | 128 | 256 | 512 | 1,024 |
|---|---|---|---|---|---|
| sections/s | 27,400 | 33,100 | 33,800 | 32,600 | 33,400 |
| tries a section | 1.02 | 1.04 | 1.07 | 1.13 | 1.25 |
| slowest ms | 319 | 279 | 348 | 630 | 827 |

The rate is flat over a wide range, and the tail is not. The share of retries tells where in that range a lane is, whatever the
size of the cluster, so the limit follows it: up below 8%, down from 12%, between 16 and 1,024 (`coordinator/limit.rs`). Aiming at 8%
gave 35,200 and a slowest of 374 ms; aiming at 16%, 37,400 and 598 ms. Following latency, as TCP does, was weighed on paper: here a
longer commit mostly means fuller batches. Following the rate itself would be lost in the noise.

The price: a lane has one limit, so sections that conflict hold back those of the same process that do not.

## Releasing locks early
One counter is bound by how long its line is held. A cycle, with 8 threads:

| | us | how known |
|---|---|---|
| the whole cycle | 900 | 1,118 and 1,091 sections/s |
| the flush, at two of three replicas | about 375 | the same cycle takes 470 us with the nodes' files in memory, and 845 on disk |
| messages and waking: data out, prepare in, append out, acknowledgement in | about 470 | that run in memory |
| the vote out and the decision back | 50 to 110 | the change below |

- **Built and kept:** a try's sole participant needs nobody's word, so it settles the try as soon as its yes is durable. That gave
  1,184 against 1,118 a second, and 1,246 against 1,091 without followers' direct reports. Between machines it saves a round trip.
- **On paper only:** passing the bytes on before they are durable would hide the flush and the replication, for perhaps three times
  the rate. But the next try would read a state that a crash can undo, and even a failing try is promised a committed state.

The main job is not bound this way: `--zipf 0.5` keeps 69% or more of plain `rewrite`'s rate. An add holds no turn, and makes 177,000 a second.

## Whole pages against ranges
| | whole pages | ranges |
|---|---|---|
| `rewrite` | 21,700; 33,000, p99 114 to 166 ms | 34,300; 48,100, p99 37 to 42 ms |
| its process's memory | 785; 842 MiB | 192; 187 MiB |
| `rewrite --zipf 0.5` | 10,600 | 36,700 |
| `dispatch` | 4,700 | 33,900 |
| `route`, 16 threads, on a busy machine | 506; 514, through the cache | 162; 150, uncached |

We had expected pages to cost only bandwidth. They did worst where they moved few bytes. The likely reason is that a consistent page
must wait until none of its 64 lines has a prepared write, and a hot page, such as the heap's counts, nearly always has one. A counter
has a page to itself, so it was not run.

So each side keeps what it won. A writing try fetches ranges, and the rest of a page only when it comes back to it a fourth time.
A read-only try fetches and caches whole pages. (Ranges alone gave `dispatch` 48,300 against 62,700, within what one run can differ by.)

## Large blocks
They queued at one turnstile: 284 blocks of 1 MiB a second with 64 threads, and 286 with one. Now each *district*, the stretch that
one line of marks describes, has its own. A process that keeps finding the lowest gap taken spreads over more districts, up to a 32nd
of the space, and draws together again when it stops. Alone it still takes the lowest gap, so the heap stays compact.
64 threads now make 1,900 blocks of 1 MiB a second, and 2,900 of 100 KB. Blocks over a quarter of a district (12 MiB with 12 homes) still take turns,
as do all in a space of under 32 districts. The section of 9 s in [heap.md](heap.md) did not come back in nine runs, and stays unexplained.

## Bugs
- **Two retried sections on one thread.** Going back to the one that was behind in line waited 5 s for the other's claim. Now
  those ahead stand aside (`siblings.rs`).
- **Retries could shut first tries out for ever.** They skip admission but count toward its limit. Found by a new test in which 20
  threads did nothing but retry: 80 others timed out. Keeping half of the limit for first tries cured that, and
  brought the convoys back: 7,100 a second on 16 MiB, at 4 tries. Now just one first try may always run: 18,600 to 26,400.
- **A stampede queued on one lane.** With 16,000 threads the p50 was 512 ms and the p99 1,958. A section keeps its lane, and lanes
  start one by one, so we took the first burst to be the cause. Such sections now wait for the other lanes; the next run had 309 and 639 ms.
  That was not the whole story: two of the next four runs again had a p99 over 2 s. Limits that rise and fall by the same factor never
  come together, so high ones now rise by a fixed step. Whether that was the cause is not known. [Overload](overload.md) goes on from here.
