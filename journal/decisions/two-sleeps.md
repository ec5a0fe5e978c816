# Two sleeps a section, and what is left of the program's cost

**The problem.** On BOX the program took about 190 us of CPU a section: 84 in its lanes and 107 in its threads. A section slept three times, once just for its stamp.
The aim was 90 us. It now takes 127, so **we missed**. [program-cpu](program-cpu.md) has the earlier work.

*Quiet* is a virtual machine of 32 Zen 3 cores, with builds that had no LTO. *Crowded* is four saturated cores of a busy machine, where whole runs differ by a quarter, so its figures are shares of a profile.

## Each change
| change | its own gain |
|---|---|
| The coordinator holds a writing try's first reads until its stamp comes. | One sleep of three. The trial that proposed it gave 6 and 11% of the rate; we did not time it alone again. |
| A loader's writes stay out of the cache. | 4 us in the lanes, crowded. The homes' feeds had taken as much again. |
| A thread that wakes prefetches its buffers and its future all at once. | 2 us, crowded. Half the threads of one run had each part, so the noise was the same for both halves. |
| Eight asks for a stamp in flight, not two. | In the simulator's cells the median fell from 34 to 31 ms. On BOX it gains nothing, and costs 4 us. |
| A lane takes 224 sections before the next starts, so BOX has three and not four. | 9 and 13 us, quiet, at the same rate. |
| A lane with four sections or fewer polls, if the process has 16 cores. | A lone thread's median went from 3.06 to 2.59 ms with 300 us of polling, one quiet run each. It costs up to a core. On a starved host it gained nothing. |
| Prepares share the try's buffer; ballots lie inline; a decision is dropped once a later yes shows that it is logged; counters have cache lines of their own; a waiting try is looked at only when its stamp has come. | Not timed alone. Each was 1 to 2 us of a crowded profile. |
| The benchmark records its laps by core. | 1 us, crowded. |

**The cache.** We had blamed the verifier's scans. But the loader read one line of each section, to see whether it was loaded, and that made the commit keep all 64 pages that it wrote.
So the whole gibibyte was subscribed. The first write to each line made an entry in a feed, a notice, and a fetch. Lines that were written unread now spend the credit that hits earn.

**The buffer.** When the prepares first shared it, it never came back: clearing a `Bytes` lets go of its memory. Only the profile showed that, as 3.7 us in the allocator.

## Lanes and waking
The settings took turns in shuffled slices of 120 ms, within two quiet runs. The switches are in [lane-switches.patch](../trials/lane-switches.patch), for `9b6b7f17`.

| lanes | a tree after rounds of over | asks | shortest round | thousands a second | the program, us |
|---|---|---|---|---|---|
| 4 | 2 | 8 | | 58.0; 61.1 | 146; 140 |
| 4 | 24 | 8 | | 59.0; 61.6 | 141; 136 |
| 4 | 24 | 2 | | 59.6; 61.9 | 137; 132 |
| **3** | **24** | **8** | | 60.2; 61.2 | 128; 127 |
| 3 | 48 | 8 | | 59.5; 61.4 | 124; 121 |
| 2 | 24 | 8 | | 59.9; 59.7 | 116; 114 |
| 4 | 48 | 8 | 700 us | 52.8; 55.2 | 124; 122 |
| 3 | 24 | 8 | 700 us | 52.0; 52.4 | 119; 116 |

The nodes set the rate. We chose three lanes over two, to leave slack for quicker nodes, and 24 over 48, because a program that reads record by record needs the help sooner.
Whether the lanes can carry 110,000 sections a second is not known, since the nodes cannot.

We first woke by a tree after every round, as the yardstick does. That was wrong here: the interrupts only move to the threads, and the relieved lane sends thinner packets.
On a starved host each level of the tree also waits for its core. There it made 9,000 to 14,700 a second against 9,700 to 20,200.
What stayed is that a lane whose help comes late does without for a while, and that the queue of sleepers has no lock.

**What is left,** with two lanes under a profiler: 36 to 39 us in the lanes, and 89 to 93 in the threads. Of the latter, 26 go on interrupting halted cores, 11 on being scheduled in, and about 10 on the rest of two sleeps.
The other 42 are the workload's and the library's code, on cold caches, and no function has over 4. Drawing a commit's salt from the kernel costs 1.6 us, crowded.

## The commit's stamp stays on the serial path
It costs no sleep. We found no way to overlap it with the prepares, so we modelled none. [With cells we later did.](stamps-in-cells.md#one-prepare-trails)

- If all prepares leave before the stamp is back, all homes may log yes, and whoever settles the try commits it, fenced or not. To prevent that, the stamp's answer would have to be logged, which takes longer than waiting for it.
- Holding back only one prepare keeps the invariant, but that one is as late as before, and the other homes keep their locks for longer.

## C and C++
`bench/box --language c` and `c++`, quiet, 4 s each, in turn: Rust 60,300, C 51,600, C++ 57,900, Rust 54,100. That is one run each, with four lanes.

## A place in line
More asks in flight shifted a test's timing, and showed an old gap. A try whose time ran out in a long line gave up its place, and a younger section got the turn while its retry was on its way.
The coordinator now keeps the place for a tick, and hands it to the retry.
