# The executor's thread is the limit of busy queues

## The problem
`queues --calls` missed its targets on every set-up, and we did not know why. [Timers and counters](../trials/executor-switches.patch) in the executor told. That patch applies to `918bd3cb`, and has a switch for most changes below.

| `1b1e4761`, single runs | sections a second | of them in the executor | its thread | µs a call | ms that a call waits: to be taken up; for lines; for the batch before; to be sent; for votes |
|---|---|---|---|---|---|
| BOX, `--one` | 27,300; 31,600 | all | 82% | 30 | 6; 0; 4; 3; 7 |
| BOX | 28,000 | 73% | 91% | 44 | 11; 2; 4; 1; 8 |
| DISTANT | 18,800; 20,700 | 88% | 95% | 52 | 158; 11; 29; 10; 38 |
| [RACK](../runs/rack-linked.md), with the cheaper runs below | 22,400 | 40% | 70%, and 23% waiting for a core | 75 | 715; 59; 105; 49; 107 |

On a quiet machine `--one` was not bimodal. The earlier 5,000 and 10,000 came from twelve cores under loads of 80 and more, and we did not trace them.

**The roofline.** A call of `--one` touches 39 lines, and by our estimate 13 miss the processor's cache twice, in the index and at the line. That alone is 5 µs, or 200,000 a second. No other function has a twentieth of the profile.
But 625 threads make two batches that take turns, so the rate is 312 calls over the time from one sealing to the next. That is two rounds of votes with two flushes each, and the queue's home locks and enacts thousands of lines in between. 40,000 a second needs 7.8 ms, and it takes 9.5.

**Many queues spend most on the barely busy ones.** On DISTANT the executor fetched 6.6 lines for each call, and gave most of them back unused when a queue cooled. A call in a crowd missed 0.2 times, one on another busy queue 1.1 times, and one that came from its caller 2.6 times.

## What was built
| change | by itself |
|---|---|
| Cheaper runs: short paths for one line, no branch for each word that the crawler sees, no allocation for a small block's metadata, no adds that cancel, and no table of recent lines that an executor never used | `--one` on four crowded cores: 30 µs a call before, and 22 after |
| The homes vouch for a commit while its large successor is packed | BOX, `--one`: 28,900 without, and 32,400 and 32,800 with |
| One op for a page's scattered lines | 30,900 without, beside the same two |
| A line is summoned for if eight calls in crowds have used it, or if it is part of a busy structure and in a batch now. One push from a crowd had made a quiet queue busy | DISTANT: summons fell from 1,250 to 470 a second, and lines fetched from 111,000 to 77,000. The rate is within the noise |
| A busy line keeps half its count | On four cores, keeping three quarters took the lines that went back with cooled queues from 14,000 a second to 220. The rate is within the noise |
| What a call read in its caller goes back at its commit | No gain shown by itself |
| Freed blocks stay with busy structures, or with quiet ones | Four cores: misses on metadata fell from 0.11 a call to 0.07 |
| Those four together | BOX: 28,000 without, and 32,800 with. DISTANT: 21,200 without, and 24,700 with |
| An executor that is behind passes over no run that it can keep, and waits for larger batches | DISTANT, always on: 1.5 runs a section against 1.75, half the batches, and 41 µs a call against 46 |

These are single verified runs of 5 to 7 s, on slower processors than the first table's. Runs of nearly equal builds on DISTANT made 21,400 to 25,500, rising through the sitting, so only the counts there are sure.
The figures for BOX also had the higher bar below.

On four cores, in turn, `orders` made 28,900 and 31,100 before and 30,000 and 36,500 after, and `timers` 38,000, 32,000, 0,000 and 17,800 before and 38,200, 17,600, 19,500 and 0,000 after. The slowest of those shared its cores with a build.

## What failed, and our wrong guesses
- **We expected allocation to need blocks that are set aside.** It was 9% of the thread's time, and under a tenth of its misses. They were not built.
- **A higher bar for becoming busy while calls are slow in the executor.** On DISTANT the executor's share only fell from 86% to 84%. The rate stayed, and the slowest rose from 1.3 s to between 1.5 and 2.0.
- **Counting the waiting calls to tell that the executor is behind.** Each stamp lets in a burst, so the simulator's `distant` fell from 34,000 a second to 27,000. Now the thread must have had no pause for 0.2 s.
- **The top priority for its thread.** On RACK that waited for a core for 23% of its time. With a niceness of -20 it still had only 67% of one, so this was taken out again.
- **Rounds of 1.5 ms, and fewer stamps, under a backlog:** no gain. **A shallower crawl from written lines:** the same rate, and a slowest of 2.8 s.
- **Asking a home to vouch only once for each time broke a test of `calls/lost_homes.rs`.** The needless second ask had kept a batch from the coordinator, where it would wait 2 s for a home that had no leader, with calls that did not need that home. Such a batch now fails after a brief wait.

## What is left
- **Several executors with no key** were not built. One call in five joins two queues, so each would stall on the others' lines. A faster thread cannot reach RACK's target alone either: the machines were only a third idle at 22,000 a second.
- **One queue** needs a batch's first votes to overlap its predecessor's. Homes would have to take a prepare on lines that an undecided batch has locked.
