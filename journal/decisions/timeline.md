# Where a section's time goes, and a disk that slows down

**The problem.** BOX is a closed loop of 625 threads, so its rate is 625 over the mean latency. That was 11.4 ms against the yardstick's 5.9, the p99 was 38 ms against 11, and half of the cores were idle.
We expected to find the time in the stamps and the wake-ups, and the dip of `--hot-homes` in frozen slots. **All three guesses were wrong.**

## Method
[timeline.patch](../trials/timeline.patch), for `14afbb1a`, has every process write timed events to one shared file. Its `bench/timeline` joins them by try, request and log index.
It also lets switches take turns in slices of 115 ms. The machines were quiet, with 32 EPYC cores, and every run that is quoted verified its data.

## The stages
Mean microseconds of a try that needed one round of reads. One run each.

| | directories in memory | on the disk, over 14 s |
|---|---|---|
| sections a second | 68,500 | 38,700 |
| in the lane's inbox, twice | 320 | 310 |
| the two stamps | 1,860 | 1,160 |
| the reads, until the slowest is answered | 1,660 | 1,710 |
| the body | 30 | 40 |
| the votes, until the slowest has come | 3,790 | **10,840** |
| from the answer until the thread runs, twice | 950 | 1,010 |
| *one vote:* to the leader and back | 660 | 500 |
| gathering | 540 | 510 |
| to the quicker follower's log, and back | 940 | 660 |
| waiting for that log, and its two flushes | 480 | **7,310** |
| until the vote leaves, with the leader's own flush | 250 | 910 |

In memory the nodes' loops were 92% busy, a third of it in sending. A round took 200 us, and the one that a message met took 500. The three lanes were as busy.

## Removing a wait gives back a third of it
In memory, against 71,900 a second. Standard errors are about one point.

| | rate | the program's CPU, from 114 us |
|---|---|---|
| no stamp for the commit, which is unsafe and only a bound | +4% | 112 |
| threads with answers are woken before the round's sending | +2% | 114 |
| they always wake each other; that, and before the sending | +1%; +2% | 117; 116 |
| two lanes, with that help; four lanes | 0%; −2% | 107; 125 |
| two asks for a stamp in flight, not eight | −1% | 113 |
| leaders gather for 0.4 ms; for 2 ms | −3%; +1% | 116; 113 |
| the program's threads under `SCHED_BATCH` | +2% | 107 |

That stamp is 11% of the latency. Without it more sections are at the nodes, whose rounds grow and take most of the gain back. So we built no thread for stamps, and changed nothing that a stamp guarantees.

## The tail is the disk
On the disk a run made 65,000 a second for four seconds, and then 31,000. A flush went from about 1.7 ms to a mean of 5.2, with a p99 of 23. `--hot-homes` kept 49,000 to 71,000 while its slots moved, and fell to 25,000 only after 14 s.

[We had met this before](batching.md#shorter-logs-on-a-shared-disk-kept-47f771f), and then [taken the cure out](disk-path.md#fewer-bytes-by-a-longer-log-and-a-quicker-replay) on the word of one run.
It begins when the files reach 8 to 11 GB, which differs from run to run, and the disk then takes about 0.5 GB/s. We infer that the host keeps so much unwritten, and holds back a writer that dirties more. The yardstick overwrites 4.5 GB.

| a log's limit, in times the data | sections a second | p99, ms | KB a section | files, GB |
|---|---|---|---|---|
| 4 | 41,200 | 51 | 15 | 13.3, and growing |
| 2.5 | 37,700; 47,900 | 50; 44 | 18 | 11.7 |
| 1.5 | 53,500 | 29 | 21 | 9.0 |

**Nodes that share a disk now keep a log of twice their data.** That gives up the goal of 14 KB a section, and a disk without such a cache is only the worse for it. A restart has half as much log to read.

Then, on another machine and one after the other:

| one run each | limit 4 | limit 2 | limit 1 |
|---|---|---|---|
| the main job for 24 s: a second; p99; KB | 51,400; 32; 16 | **63,900; 19; 19** | |
| its worst half second | 27,000 | 59,000 | |
| `--whole-pages` for 12 s, or 10 | 5,970; 315; 218 | **8,850; 110; 272** | 6,880; 162; 326 |
| `--hot-homes` for 16 s | | 60,200; 23; 20 | |
| files, GB | 15.7 | 10.4 | 7.8 |

`--hot-homes` never fell under 52,000, so we left the moves alone. On the first two machines 10.4 GB might still have been too much.

## The program's CPU stays where it was
It is 114 to 123 us a section, and the aim was 90. Three lanes take 41 to 45 of that whatever their work, since thinner rounds fill any time that is saved.
The threads take 73 us on 32 cores and 39 on four, where no core halts. The yardstick's take 44 and 16. In a profile, waking and being scheduled were a quarter, copying a tenth, and no function of ours had over 2.5%.

We tried what [a library had better not do](program-cpu.md#what-a-program-can-do-and-a-library-must-not), but only for as long as a thread sleeps. The system calls ate the gain.

| on 32 cores, in memory | rate | the program, from 117 us |
|---|---|---|
| a sleeper is confined to 6 cores; to 10 | −1%; +1% | 111; 121 |
| a sleeper is under `SCHED_BATCH` | −2% | 126 |
| two lanes | −1% | 107 |

On four cores the one lane is the limit. Each thread that it wakes may take its core, and a sixth of the cores' time goes unused. Errors are about 3 points.

| on four cores, against 16,100 to 16,400 | rate |
|---|---|
| `SCHED_BATCH` for sleepers only; for the program's threads; for ours; for all | −3%; +7%; +5%; +11% |
| two lanes | −4% |
| threads wake each other, and the lane waits 20 ms for that | +7% |
| nodes rest 1 ms; flushes are 3 ms apart; leaders gather for 4 ms; all three | +2%; +4%; +4%; +7% |

A node under `SCHED_BATCH` would wait for its core beside a solver's threads, so that is left to whoever starts it.

A second sitting, on the disk and with cheaper nodes, undid both candidates. Two lanes lost 7% of the rate, or 3% with more help in waking. On four cores that help gained 1 to 4%, within its errors. So the lanes are unchanged.

## Against the day's start
`02fbb696` and `706ac6e4` with the patch, in turn, 14 s each. The latter also has cheaper nodes and congestion control. The host was short of cores in the first runs, and grew quieter throughout, which favours whoever ran second.

| | sections a second | p99, ms | CPU, us | the program's |
|---|---|---|---|---|
| before | 50,750; 47,058; 59,563 | 38; 34; 20 | 293; 306; 270 | 134; 139; 127 |
| after | 54,671; 60,915; 68,733 | 24; 20; 18 | 289; 265; 243 | 137; 128; 118 |
