# What shapes a node's rounds

**The problem.** Five mechanisms shaped rounds: a leader's gathering, a busy log's spacing, the pacer, lingering and the timetable. Three were sleeps in the drivers, which the simulator never ran.
The pacer began at 13 peers, so an eighth lane cost BOX a seventh of its rate. We meant to replace all five by one rule: cut entries when the log can take a frame. **That rule lost, and there is still more than one.**

## Method
Variants took turns within one verified run, in shuffled slices of 100 ms, on virtual machines of 32 EPYC cores. A figure is a variant's median rate over that of the run's plain variant, in which nothing waits.
Standard errors were about 1 point in the first sitting, and 2 to 3 in the second, whose host was short of cores. Both made about 50,000 sections a second. The second sitting's [switches](../trials/round-switches.patch) go on top of the courier's patch.

| at 625 threads | first | second |
|---|---|---|
| a busy leader gathers until its entry commits, or for a beat of 1 ms | +1.5% | **+11%** |
| a beat of 0.5 ms | +1% | |
| entries are cut when the log can take a frame | +0.5% | +4% |
| one entry in flight | −5% | |
| a busy log's flushes 1 ms apart | 0% | +1%, on top of that cutting |
| a rest of 30 us for each packet; of 60 | −1%; −7% | |
| stamps are answered before the rest of the round | −3% | |
| Reno in place of BBR; `SCHED_BATCH` | −1%; −1% | |
| no polling, against 100 us in the first and 1 ms in the second | −2.5% | +2.5% |
| a thread that only writes to the sockets | | −15%, or −12% if it spins |

Cutting when the log is free lost 9% at 32 threads and 7% at 128: an entry then waits for the leader's log, and again for each follower's. On four saturated cores, none of 16 variants stood out of a noise of about 5%.

| | a lone thread | 32 threads |
|---|---|---|
| nodes poll for 200 us; for 1.5 ms (first sitting) | +6%; +25% | +18% |
| nodes poll for 1 ms (second) | +18% | |
| an idle log waits 20, 100 or 200 us and a timer's slack (second) | +23%; +25%; +12% | |

That wait took a lone section from 10.5 frames to 6.8. In the first sitting decisions still had entries of their own, and it gained 4% at most.

## What we kept
- **`Pace`**, in the core, in place of the pacer and lingering. Its allowance fades in between 12 and 24 peers. It polls for 1 ms under steady traffic where cores are spare, which doubles the CPU that a lone section burns.
- **Gathering and the timetable,** unchanged. No run on many machines was made, so we left what those had chosen.
- **An idle log's short wait,** in the core. It lasts a sixth of a flush, and stops when no other records follow, so one home never pays for it. The figures above are from a fixed sleep that stood in for it.
- The spacing of flushes is deleted.

With these, and the other changes up to `c0e42668`, a lone thread's median was 1.89 ms in one run.

## A courier: built, and not taken
Packets cost the loops about a third of their time. With [this patch](../trials/courier.patch) to `c0e42668`, a busy node lends its whole endpoint to a second thread. The loops' work fell from 100 to 74 us a section.
But the rate did not rise (from +3% to −9%, by the way of cutting entries), and the CPU rose by 120 us. We blamed the lanes, which were saturated too.
With a cheaper program, in single runs on a quieter host, it made 67,500 sections a second with four lanes and 66,500 with seven, against 58,000 to 63,000. Some 6% was not worth 75 us and a second way to run. [A later trial](loops.md#a-second-thread-for-the-links-again) found why.

## Less work in a round
None of these was timed by itself. Together they did not move BOX, whose nodes have only seven replicas. With 300 homes and 16 threads on four shared cores,
one run made 725 sections a second against 485 before, but it had the leaders', pages' and programs' gains too.

- A replica has a turn only when it has work. To find what had relied on stray turns, we gave the others one too and logged what they sent: recovery probes, copies and executors. Those are now *watched*.
- Followers apply, and checkpoints are streamed, after the round's sending.
- A flush's appends get one answer, and a committed entry is summed once instead of twice.
- XXH3 ran on SSE2, since its crate chooses at compile time. Another chooses AVX2 at run time.

**A wrong guess.** We expected the copies of a prepare to matter. A profile by caller put each at about 1 us or less, and the kernel's packets at 28. So the core still hands the driver a list of messages, and does not fill its buffers.
