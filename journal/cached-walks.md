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
The old code's 9,200 is from [an earlier sitting](cost-of-fixes.md) with runs of 10 s, so the two were not timed in turn there. `dispatch` made 55,000 in one run.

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
