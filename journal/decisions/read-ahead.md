# Reading ahead

The design is in [clients.md](../../crates/core/client/clients.md#the-cache-of-lines). All runs were on a machine with a load of 50 to 100 on 32 cores, once each, so trust the counts more than the times.

## The problem
A writing section took three round trips for each page of a scan, and a cold `trees` waited 84 times a section, for half a minute.

## Scans
One `holdfast::vector` of 16 MiB behind plain pointers, from a new process, on three local nodes:

| | before: round trips; ms | after |
|---|---|---|
| a writing section sums it | 12,294; 2,283 | 16; 100 |
| a read-only one | 515; 158 | 15; 119 |
| a `push_back` that moves it | 12,301; 2,322 | 23; 307 |
| the sum after `prefetch`, for comparison | 7; 53 | 7; 63 |

How a writing try should ask for lines that it may never read was weighed on paper:

| | trouble |
|---|---|
| an ordinary read that claims nothing | It waits for locks, and takes lines from an executor. |
| a read as of the try's stamp | It brings old versions, with which the try must lose. It also brings lines that others queue for, so the try would jump their line. |
| the extras of a read | Two pages for each question. |
| the cache's fetching ahead | Nobody can wait for it, and it needs a cache with room. |
| **a question of its own, for idle lines** | Chosen. It needs level 3. |

The lines also go into the cache while that pays and has room. Otherwise an array that every section scans would have been fetched by each.
A line can still change between its fetching and its reading, and cost the try. Without reading ahead that try is open for twenty times as long.

**Wrong guess:** that read-only scans would be found like writing ones. The second miss in a run already brings the rest of it, so the misses were at pages 0, 1, 16, 17, and passed for two strides. That took 286 round trips.

## Warming
Misses in three pages of a run fetched the run, and [now two misses do](#the-older-guesses). They are counted in a table with one entry for each run that the cache can hold, so data that fits is fetched whole, and far larger data hardly at all.
An account of hits could not tell the two apart: early in the warming, almost nothing that came ahead has been read yet.

`bench/distant --workload trees --threads 2000 --think-ms 1000 --warmup 0 --seconds 15`, on twelve crowded cores:

| | sections a second | median ms | round trips | slowest of the ninth second and later, ms |
|---|---|---|---|---|
| before | 635 | 1,540 | 84 | 1,808 to 2,839 |
| runs are fetched | 1,101 | 195 | 25 | 318 to 553 |
| and tries earn as they go; 12 s, at a load of 100 and beside a test suite | 783 | 401 | 26 | 677 to 2,837 |

A second run of the second row, with 10 s of warming and a busier machine, still had a p99 of 3.2 s. **So a p99 of 300 ms within 10 s has not been seen.** These runs were short of cores.

**Wrong guess:** that the pace was the limit. Each lane fetched 50 MB a second, but only from the third second on. A try earned its credit for subscribing when it ended, and the first tries took five seconds.
So the process soon subscribed only one read in 64. Now a try earns as it goes. The one run since was too crowded to show a gain.

## The older guesses
Each was switched off by itself. The figures are waits for each section, of one thread in its first 2 s, on three local nodes. One run each; they are counts, so the machine's load hardly matters.

| | `queues`, 64 MiB | `orders` | `timers` | the same three, with a cache of 1 MiB | verdict |
|---|---|---|---|---|---|
| all guesses | 4.94 | 3.51 | 4.54 | 5.38; 7.03; 7.16 | |
| no rest of the page at its second miss, but the run at its second | 4.81 | 3.36 | 4.42 | | Taken. One paced guess replaces an unpaced one. A cold `queues` is sent 58% more bytes meanwhile. |
| no neighbours | 4.97 | 3.56 | 4.65 | 5.37; 7.11; 7.62 | They stay, for arrays that exceed the cache. |
| no rest of the page at a try's fourth fetch from it | 4.92 | 3.52 | 4.53 | 5.39; 6.94; 7.17 | It gains nothing here. It stays for searches within a page, which these do not make, and for scans below level 3. |

With two misses always enough, data far larger than the cache was fetched more than its test allows. So a run that has pushed another out of the table needs three.
The home's following of pointers was not switched off.

## The first second
`bench/distant --workload trees --threads 2000 --think-ms 1000 --warmup 0 --seconds 4` on 32 quiet cores. The slowest section, in ms:

| | |
|---|---|
| before | 2,139; 2,111; 2,083 |
| **the run at its second miss** | 2,088; 1,866 |
| and steps that queue for 5 ms at most, not 50 | 1,953, but 514 in the fourth second, against about 210 |
| and steps of up to 8 MiB, not 2 | 1,993 |
| and both | 1,990 |

**Wrong guess:** that the pace was the limit, either way. Whatever it was, the first sections ended when the caches were full. Eight programs fetch 256 MiB each, so we infer that the stand-in's network sets those 2 s.

## What it does not do
- `rewrite`'s loader reads one line in each section, and then writes 256 KiB. There is nothing to read ahead, so it still needs [more in flight](../runs/where-the-time-goes.md).
