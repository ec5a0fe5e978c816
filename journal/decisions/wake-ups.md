# System calls and wake-ups of one section

**The problem.** The kernel takes a third of a node's loop, half of a lane and half of a program's thread. We hoped to find calls that the yardstick does without.
**We found one that pays, worth 3%.** The rest is the packets and the two sleeps of a section, which the yardstick has too.

Variants took turns in shuffled slices of 60 or 100 ms, by [these switches](../trials/wake-switches.patch), on virtual machines of 32 Zen 3 cores. Rates are thousands of sections a second.

## The counts
For each section, on the disk, by `perf stat` over 3 s of one run each. The host took six cores, so we made 22 thousand a second and the yardstick 37; quicker runs have fewer calls. Calls leave out `epoll_wait`, on which an idle loop spins.

| | system calls | the yardstick's | wake-ups made | the yardstick's |
|---|---|---|---|---|
| the program's threads | 2.6 | 3.2 | 0.7 | 1.5 |
| lanes | 2.7 | 1.8 | 1.1 | 0.3 |
| the nodes' loops | 3.2 | 2.3 | 0.1 | 0.1 |
| their disk threads and helpers | 0.6 | | 0.1 | |
| all | 9.1 | 7.3 | 2.0 | 1.9 |

## Where a loop's time goes
In memory, in µs a section, at 72.8 thousand a second:

| receiving and decoding | the protocol | handing a batch to the log | sealing and sending | followers and checkpoints | all |
|---|---|---|---|---|---|
| 23 | 24 | 5 | 22 | 3 | 77 |

The third column is one `futex` call for each flush. It costs 26 µs, since the log's thread sleeps on a halted core. On a slow disk that thread is never asleep, and the column is 1.
Rounds of over 2 ms are under 2% of a loop's time, so there is no stall to remove.

## A saturated node flushes once a millisecond: kept
The log's thread sleeps out the rest of the millisecond by its own timer, and then finds its work without being woken. [We had deleted such a rule](rounds.md#what-we-kept), since it gained nothing on a slow disk.

| in memory | without | with | the loop, µs |
|---|---|---|---|
| 625 threads, three hosts; 0.8 ms on the first | 72.8; 64.9; 63.5 | 74.6; 70.7; 65.6 | 77 to 72; 84 to 75; 85 to 77 |
| the same on a host that took 11 cores; 0.6 ms | 32.1 | 31.1 | 141 to 125 |
| 200 threads | 36.5 | 34.9 | 107 to 92 |
| `--whole-pages` | 8.8 | 9.0 | 608 to 602 |

Errors are 1 to 4%. The third row is why the rule asks for a loop that works three quarters of its time; that condition was not timed by itself. It is only for a cluster on one machine, since we measured no other.

## One copy less in the cipher: kept
The pass that makes a [nonce](nonce.md) encrypted a copy of the text, which then had to be copied again. It now garbles the outbox's own bytes. The two copies were 1.1% of a loop's samples, and 2% with whole pages. We did not time it.
The second pass itself, about 2% of a loop and 4% with whole pages, stays: the guarantee needs it.

## Not taken
| | rate | |
|---|---|---|
| The log's thread spins for 1 ms | +1 to +3% | −22% on the host that was short of cores. |
| It naps for 50 to 200 µs at a time | +4% | −7% there. |
| Flushes at a fixed phase of the beat | 0% | |
| Helpers poll, and are never woken; one helper | −1%; −3% | |
| Lanes poll for 300 µs; they wake sections before they send | −2%; −2% | |
| Sections wake each other after rounds of over 8; of over 2; three at a time | 0 to +3% | A tenth more packets. |
| Two lanes, with that help | −4 to +5% | 30% fewer packets, and 10 µs less in the program. |
| Each node has its own phase of the beat | −1 to +5% | 0% in the two runs with small errors. |
| A beat of 0.5 ms; rounds of 250 µs at least | −4%; −10% | On the disk. |

## What shapes rounds stays
Without gathering, the loops took 94 µs in place of 81 on the disk, and the rate fell by 1 to 8% in four runs.
An idle log's short wait gained nothing that showed at 1, 32 or 625 threads, in one short run each. It once gained a lone thread 23%, and those runs were too coarse to refute that, so it stays. We did not try polling or the long beat again.

## The other languages
In memory, one run of 4 s each: Rust 71.0, C 79.4, and C++ 68.2 while the host took two cores. So they have no bottleneck of their own on this job. Python has no `rewrite`, and was not measured.

## Each mechanism switched off again
All still pay somewhere, so none was deleted. No profile, in slices, by [these switches](../trials/log-switches.patch). Errors are 1 to 3%.

| without | in memory | on the disk | a lone thread | 32 threads | four busy cores, two runs |
|---|---|---|---|---|---|
| gathering | −3% | −3% | | | 0%; +3% |
| an idle log's short wait | +2% | +3% | −18% | −4% | −1%; −3% |
| a millisecond between flushes | −2% | +2% | | | 0%; −4% |
| polling | −2% | 0% | −23% | −18% | |
| the long beat | | | | | −5%; −8% |

The millisecond between flushes is the weakest. Pins without cells lost 10% in memory and 3% on the disk. A new profile of the loops was as flat as before: the kernel 28%, copies 7%, the cipher 7%, and no function of ours 3%.

## Other workloads against `3d4daf35`
No profile, in turn, one run of 2 to 4 s each, so differences under 6% say little. As ratios, in memory: `--whole-pages` 1.04, `--zipf 0.5` 1.03, `--hot-homes` 0.94, C 0.98, `dispatch` 1.14 and `route` 0.88.
On the disk: a lone thread 1.23, `counter` 1.04, `heap` 0.96 and `queue` 0.96. C++ made 74.8 beside C's 73.1, and was not run with the older release.
Python's sections, scans and loads took at most 3% longer, in three runs side by side on one core.

**`route` had really lost.** Each element of an array looked its seal up again in the pinned pages. With the seal remembered, a search takes 1.60 times as long as a local one, against 1.58 for the older release; it had been 1.83 against 1.65. The rate's ratio was then 0.96.
