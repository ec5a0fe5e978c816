# Overload: why sections took over 2 s with no fault

Figures are from one shared machine at load averages of 50 to 300, mostly single runs, so they are rough. We logged each lane's limit,
queue and messages once a second, and every step of each slow section. Our suspects beforehand were back-off, a retry's age not being
honoured, and frozen slots refusing prepares. The first two had no part in it.

## The limit fell to 16 while slots moved
**Seen.** RACK with `--hot-homes` had sections of 2.3 s, 13 to 25 s after a fault, and of 2.2 s with none.

**Traced** with 8 programs of 625 threads on 2 GiB. While slots moved, every lane's limit on tries in flight fell from 256 to 16, with 610
sections queued behind it. A section takes its map when it begins, so each move fails the queued ones that touch the slot, and the limit took
those retries for conflicts. A lower limit made the queue longer and the maps older. Here a try takes 10 ms and it cost little. At RACK's
60 ms, 625 sections through 16 places take 2.3 s.

**Fix.** Only a loss on a line counts. One lane's lowest limit in the same run was then 166, the rate 36,800 against 28,900, and p99 303 ms against 569.

## Limits drift apart
Every lane sees about the same share of retries, and between 8% and 12% nothing pulls its limit anywhere. With 16,000 threads we saw limits from
151 to 329 within two seconds, and a lane's wait is its queue over its limit. We take that for the cause of the 2.3 s on BOX, but could not bring
those back: the slowest was 1.2 s. Now a lane whose sections wait over 200 ms accepts one more retry in a hundred for each 40 ms, up to 12 more.
A floor under the limit would bound the wait outright, and was turned down on paper: on very hot data 256 tries make a quarter of the rate of 16.

## Congestion collapse
`bench/crowd` in a closed loop: 36 machines, 72 nodes and 5,760 threads on **5 cores**, with 100 ms pauses. Side by side:

| | sections/s | p50 ms | p99 ms | slowest ms | tries | KB sent for each |
|---|---|---|---|---|---|---|
| fixed times | 2,179 | 1,688 | 11,862 | 19,590 | 1.51 | 98 |
| times that grow with the lag | 7,012 | 672 | 1,688 | 2,973 | 1.12 | 24 |

The old code had two states. Two other runs of it stayed out of the collapse, at 6,585 and 8,697 a second with sections of 7.8 and 4.8 s, and
one more fell in (2,032; 18 s). Once a round trip passed the fixed times, four things fed each other:

- **Probes.** After 100 ms each waiting try asked three replicas who leads, every 40 ms: 4,200 a second from a lane, against 2,500 other messages.
- **Settling.** After 400 ms the homes asked each other about the try, which aborts it if a prepare is still on its way.
- **No limit.** A try stopped counting after 500 ms, and one that waited 300 ms for a "silent" home reset the limit to 256.
- **Prefetches taken apart.** A piece whose confirmation took over 60 ms was dropped. Each was then fetched alone, and needed another
  confirmation: up to 25 round trips for a read that should take one.

Now each of those times is the larger of its old value and a multiple of the mean commit (`coordinator/patience.rs`), and a prepare tells
the homes how much longer to wait. Reads were not used for that mean, since they also wait for locks. Dropped pieces are fetched again together.
In a crowd a section claims after three losses, or now also at its first loss that is 150 ms after the first of all.

With a cut, a pause and a kill, and 2,160 threads on the 5 cores, the slowest section took 1.54 s against 2.17 s. **With 5,760 it took 3.7 s.**
The mean section then takes 0.6 s, and nothing sheds load, so P6 still assumes that the machines can carry theirs.

## Three ways in which moves starved a section
- **A zero lost to every move.** Allocating or freeing a large block zeroes a range, which every home refused unless the try had begun under
  its own version of the map. One section of 200 ms lost 11 times in a row (2.9 s). Now the try takes the newest map as it commits, and a home minds the
  version only for a range with a slot that has left it. Such losses fell from 40 to 8 in a run with some 70 moves.
- **Claims that nobody released.** A retry's read waited for a frozen slot, out of line, and so missed its own release. It claimed afterwards, and
  the next section on those lines waited 600 ms for that to lapse; one did so twice (1.8 s). Such a read now claims nothing.
- **Moves back to back.** Small slots move in 100 to 200 ms, nearly all of it frozen, and a section could lose to eight in turn. A home now rests
  500 ms between two.

After the last two, the slowest section of that run took 1.04 s, against 1.26 s beside it without them, and 1.79 s before. Each has a staged test in the
simulator's `moves.rs`, which fails with the fix taken out.

## What a retry costs
Through cells, at a median of 27 ms and a p99 of 60:

| a section that | share | median ms |
|---|---|---|
| reads, and commits | 96.0% | 26 |
| loses its commit once | 1.9% | 50 |
| waits for a lock, and then has its other reads confirmed | 1.1% | 46 |

A loser spends 12 ms reading, 10 on the no, 13 reading again and 17 committing. It does not sleep, its stamp comes while it reads, and the no is not
logged, so there was nothing to trim. On paper, letting the yes votes stand in for the second read would save 6 ms of the 50, and making every
first read take a turn would only trade the second row for the third. While over 1% of sections conflict, p99 is about 2.2 times the median.

## Turning arrivals away
Offered more than the cluster can serve, a process's queue for turns grew until every section waited out its timeout. Those that got in at the last moment then ran out of time in their reads, so the work was wasted too.
Now a section is refused at once if its wait would leave it less than a quarter of its timeout.

The hard part is the forecast, since a refusal is an error, and a failover should cost only time. We weighed three on paper.

| forecast | trouble |
|---|---|
| the queue's length times a mean gap between turns | One stall of half a second raises the mean enough to refuse sections that have ten seconds. |
| how long the first in the queue has waited | It acts too late: at twice the rate, those who are already queued behind it wait twice as long. |
| how long the last *n* turns took, for a queue of *n*; or four times the last quarter of them, if that is less | Chosen. It never refuses before the queue has really stood for most of a timeout, and forgets a stall quickly. |

On BOX, offered 130,000 a second through 4,000 threads with a timeout of 100 ms, four runs served 59,200 to 65,600, which is what that machine made flat out. They had a p99 of 134 to 148 ms, and the slowest took 0.38 s.
We did not count the library's refusals apart from the arrivals that found no thread. Those that are served wait for most of their timeout, so with the default of 10 s they do not keep their usual latency.
