# The program in counts: a tenth fewer instructions, and why cores idle

**The problem.** On BOX the program took 118 us of CPU a section, and the aim was 90. On four cores a sixth of the time went unused, and we blamed the one lane.
It now takes about 110, so **we missed**, and the lane was only partly to blame. [two-sleeps](two-sleeps.md) and [timeline](timeline.md) have the earlier work.

*Quiet* is a virtual machine of 32 EPYC cores. *Busy* is four cores of one on which compilers ran. Every run verified its data.

## What a section costs
Neither machine has hardware counters, so we have no count of cache misses. Instructions are Callgrind's, from `Runner::announce` to the end of `Runner::watch`, with 100 threads on 128 MiB and 1.07 to 1.08 tries a section.
Its slowness makes the sweeps count for too much, and it hides the wide instructions from the cipher. We did not count the yardstick's.

| for a section, at `bd537ca0` | lanes | threads |
|---|---|---|
| instructions | 102,000, of which the cipher has 35,000 | 88,000, of which the workload has about 28,000 |
| messages | 24.5 out and 16.7 in | |
| context switches, busy | 0.4 | 2.0 |
| us, busy | 51 | 63 |
| the yardstick's, a minute later | 26 | 29 |

Both together made 448 calls of `memcpy` and 8 allocations. In a busy profile a third of the time went on the two sleeps, and no line of ours had over 1.5%.

## Each change
Each gain is in the functions that the change touched, between one count before them all and one after. None was timed alone.

| change | instructions a section |
|---|---|
| Whole lines on a new page are appended to the buffer, and a page's only run is packed without a walk over its lines. | 9,200 |
| Answers are taken where they lie, and a read looks its page up once. | 2,800 |
| A commit's parts are sorted by reference. | 1,200 |
| A request is made where it waits, and encoded from there. That also spares 70 copies. | about 2,500 |
| A commit's buffer comes back without being copied onto itself, and participants are listed in a plain loop. | about 2,500 |
| The lane does no arithmetic of times for each message. | 1,500 |
| **all of them** | **from 190,400 to 171,000, and from 448 copies to 341** |
| *The benchmark's own:* a record is masked without being copied first. | 2,900, and 38 copies |

Two more do not show in that count. A salt from the processor takes 43 ns, and one from the kernel 412 with warm caches; that was a thread's only system call beside its sleeps and wake-ups.
And a try no longer fetches its cold tables before it sleeps, nor after its commit just to drop them. Those prefetches had been 2% of the busy profile.

All but the benchmark's change together, busy, in turn, for 4 s each against the same nodes. They were not timed against the old code on a quiet machine.

| | sections a second | threads, us | the lane |
|---|---|---|---|
| before | 9,350; 9,962; 9,234 | 55; 55; 54 | 43; 43; 46 |
| after | 12,049; 11,098; 10,898 | 41; 44; 46 | 35; 37; 37 |

In one busy run each, Rust made 13,400 a second, C 11,600 and C++ 12,700. Their programs took 91, 90 and 96 us.

## Lanes and waking on 32 cores
[These switches](../trials/program-switches.patch), for `138ee860`, took turns in shuffled slices of 120 to 300 ms. Quiet, one run for each column, with errors of 1 to 2%. Thousands of sections a second, and the program's microseconds for each.

| | directories in memory | on the disk |
|---|---|---|
| **three lanes** | 72.6; 119 | 72.7; 110 |
| two; four | 67.6; 111 and 71.0; 129 | 71.9; 100 |
| two, and threads always wake each other | 71.2; 111 | 72.3; 102 |
| three, likewise | 68.9; 125 | |
| two, and a thread wakes the next as it goes to sleep | 70.6; 109 | |
| two that are always helped, with rounds of 250 us at least | 60.1; 114 | |
| three, and threads are steered to 8 cores; to 12 | 67.2; 141 and 68.5; 139 | |
| two, and threads are steered to 10 cores | 66.8; 129 | 67.4; 120 |
| three, and [one prepare trails](stamps-in-cells.md#one-prepare-trails) as it does with cells | 74.7; 116 | |

**A wrong guess.** A thread costs twice as much on 32 cores as on four, because its core has halted. Confining every sleeper had cost too many system calls. So we confined only one that found itself outside the chosen cores, and expected it to stay there.
That cost 20 us more. We suppose that threads stray far more often than we thought, and did not count it.

The trailing prepare's 3% is under two standard errors, and would hold locks for longer on every small cluster. It was not taken.

## Four cores: the idle sixth is the scheduler's
Rates over the mean of the column. The quiet column is four runs at once, each on four cores of its own. Directories were in memory.

| | busy | busy, with the [long beat](long-beat.md) | quiet, with it; and the program's us |
|---|---|---|---|
| **one lane, which wakes all** | 0.91 | 0.98 | 1.00; 79 |
| threads always wake each other | 0.99 | 1.00 | 1.00; 75 |
| that, with the lane under `SCHED_BATCH` | 1.02 | 1.04 | 0.99; 75 |
| they do so after rounds of over 24 | | 0.97 | 0.98; 75 |
| a thread wakes the next as it goes to sleep | | | 1.03; 78 |
| two lanes | 1.01 | 1.00 | 1.00; 86 |
| two, always helped | 1.06 | 1.05 | 1.02; 81 |
| those, with rounds of 2 ms at least | | 1.01 | 1.01; 76 |

Errors are 1.5 to 3 points. In an earlier busy run, a second thread for waking and a short time slice for the lane gained nothing.

**On the disk a second lane does pay,** so a program with 4 to 7 cores now has two for a cluster on one machine. Between machines it keeps one, since a gateway's loop is the limit there. Busy, with the long beat:

| sections a second | one lane | two | two, helped after rounds of over 24 |
|---|---|---|---|
| whole runs, in turn | 7,231; 8,918; 9,147; 8,625 | 8,601; 9,130; 10,817; 9,684 | |
| slices of 400 ms | 9,588 | 11,359 | 11,915 |
| slices of 800 ms | 11,220 | 12,076 | 11,948 |
| whole runs, in turn | 11,548; 11,082; 12,475 | | 11,031; 15,078; 10,403 |

Quiet and on the disk, one run each made 13,800 with one lane and 16,300 with two. The help was not taken. In the second row, help after every round made 12,217, and waking the next as one goes to sleep 12,509. Neither showed on the quiet machine, and a thread that computes between sections would break the latter's chain.

With the lane relieved, a tenth of the cores still went unused. One second of the scheduler's events, busy, shows why: **for nine tenths of the time in which a core ran none of our threads, one of them was waiting for another core.**
The yardstick left as much unused, with 3.35 cores busy. We infer that the kernel stops looking for an idle core once they are nearly full. A library can do nothing about that, short of pinning its program's threads.

## `--zipf 0.5`
Requests for each 100 sections, busy, with 625 tries in flight:

| | retries | confirmations | second reads | questions to the scheduler |
|---|---|---|---|---|
| plain | 4.8 | 1.9 | 0.3 | 0.06 |
| `--zipf 0.5` | 9.5 | 5.9 | 0.8 | 0.7 |

So the skew costs 7% more requests, and there is no wait worth removing. Quiet and in memory it made 73,600 a second, just after the plain job's 72,600. Lifting the limit on tries gained 1.7%, and claiming only after a second loss 1.1% more, with errors of 1. Neither was taken.

## A lone thread's polling
Quiet, on the disk, with errors of 1.5%. The machine's CPU includes the kernel's.

| nodes poll for | the lane for | sections a second | the program, ms a section | the machine |
|---|---|---|---|---|
| 1 ms | 1 ms | 646 | 1.6 | 12.2 |
| 1 ms | never | 633 | 0.5 | 11.5 |
| 300 us | 1 ms | 608 | 1.7 | 10.1 |
| 300 us | 300 us | 605 | 1.0 | 9.4 |
| 100 us | 1 ms | 530 | 1.9 | 8.7 |
| never | 1 ms | 486 | 2.0 | 6.4 |
| never | never | 458 | 0.8 | 5.4 |

**A lane now polls for 300 us,** which saves two fifths of the program's CPU for nothing. We kept that much for sections that follow pointers, whose answers come within it.
The nodes still poll for a millisecond, where cores are spare. Without any polling a section takes 1.4 times as long, and 1.3 times the yardstick's is allowed.
