# Walking a large cached structure

## The problem
`trees` had lost a third of its rate when each try began to need a notice that reaches its stamp. It took 11 to 13 round trips a section, for about 200 reads.

## What we found
We guessed that the notices were all of it, and they were the smaller part. Counting the reason for each read from a home showed **20 write-hot lines in each try**, in trees that hardly change.
Four million lines shared 262,144 counts of heat, and the loader's changes had added up. Only reads cool a count, one at a time, so this lasted.

| change | by itself |
|---|---|
| A count of heat has a tag of its line's page. | 22.5 round trips a section before, of which 18 were for heat, and 3.4 after. One run each, both with the next row's change. |
| A try waits once for all homes' notices, where tries read much from the cache. | 7.7 round trips before, 6.7 after, and 6% more sections, with 250,000 entries a tree. On BOX the false heat hid it. |
| The default cache is a 128th of the memory, up to 1 GiB, so these trees fit. | Not separated from a busy host. |
| A look-up prefetches the page's record and line from where they last were. | Look-ups fell from 26% to 18% of the profile of all processes. |

Together with that day's other work, `bench/box --workload trees --parts 2 --threads 256 --warmup 5 --seconds 3` made 20,800, 18,800 and 20,800 sections a second on BOX, verified.
The old code's 9,200 is from [an earlier sitting](../runs/cost-of-fixes.md) with runs of 10 s, so the two were not timed in turn there. `dispatch` made 55,000 in one run.

| four crowded cores, in turn | `94057aa9` | now, built without LTO |
|---|---|---|
| `trees` | 2,120; 1,231; 1,502 | 2,792; 2,018; 1,806 |
| `dispatch` | 2,862; 3,588; 3,884 | 3,383; 4,011; 4,062 |

The last of those runs of `trees` had a section of 5.3 s, which was not traced.

## What failed
- Waiting for notices in every program made 13,000 waits in nine seconds of the [crowd](crowd.md), at 24 packets each. So it takes two saved round trips for each home.
- `dispatch` without subscriptions made 50,500 a second against 60,100, so the cache pays there. Waiting for notices changed nothing for it.

## What is left
The homes lock and unlock all 200 lines that a section has only read. A hit still goes through the whole asynchronous path of a read.

## Convoys near the root
With smaller trees, sections of seconds were the rule, with no fault. The slow log showed hundreds of readers waiting for one line near a root, behind a retry that fetched its 200 lines one by one. The cache had nearly all of them.

| `trees --entries 60000 --parts 2 --threads 256`, 10 s on four cores | sections a second | p99 ms | slowest ms |
|---|---|---|---|
| before | 1,396; 1,779; 1,690 | 1,983; 1,196; 1,475 | 5,553; 6,271; 3,883 |
| A try that the cache served claims the line that it lost on shared, and a rehearsal uses the cache. | 2,245; 2,449; 2,059 | 430; 463; 1,163 | 3,163; 2,978; 7,577 |
| That, and long walks take no turns. Dropped. | 1,508; 1,390 | 1,589; 1,655 | 3,811; 4,605 |
| **The second row, and a long walk spends no round trip on one cached line,** for a claim or because it was once queued with it. | 1,764; 1,997; 2,043 | 590; 520; 451 | 1,094; 5,737; 1,311 |

The first three rows ran in turn. Six more runs of the last had 0.6 to 1.2 s as their slowest, so we never saw that 5.7 s in a log.
We wrongly suspected the turns, and then the limit on tries in flight. Lifting that changed nothing.

On BOX, with the full trees, one verified run then made 25,300 sections a second, at 3.5 round trips and 1.01 tries each. Three of those trips are the stamp, the notices and the commit, which the guarantees need.
