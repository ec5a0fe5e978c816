# A program behind a narrow link, and a link that stands still

[The estimates of peers](peer-estimator.md) left two breaches of the 2 s bound on 16 machines. [peers.md](../../crates/core/peers/peers.md) has the design, and [limping.csv](../../bench/results/limping.csv) the runs.

## The narrow link
We ran the limping faults again, with a throw-away line in each home's log that named the holder whenever a read had waited for 0.7 s. Late, starved and slow-disk machines passed.
Three narrow ones gave the others 13 sections over 2 s, up to 4.3 s. The narrow machine had lost its homes within 1.2 s each time. Every claim that lasted over 1.4 s was its *program's*.

| what the others waited for | why |
|---|---|
| a claim, for 2 to 4 s | The bound on claims ran from when the coordinator had all of a round's answers. One answer was stuck, so it went on renewing the claims that the other homes had granted. Its own tests for a stall are multiples of its lag, which was 0.7 s. |
| a lock, for 1.4 s, in the fault's first 3 s | We infer from the length that these were the program's too. Its slow commits earned its tries a second more before they were settled, until it found that it limped. That took 1.1 to 2.5 s. |

**The wrong guess** had been that the program at times took itself for well. It knew for all but the first seconds, and held claims all the same, by the right that it has now and then.

Both have one cause: the process with the bad link decided how long others would wait for it. Now the home does.

| option | verdict |
|---|---|
| A program that limps does not renew its claims | On paper. It does not know at first, and one that is 120 ms late could not use a claim at all. |
| The coordinator counts from its first answer | On paper. A lone read has no first answer. |
| **The home counts from its grant** | Chosen. Renewals already carried the bound. The next try's bound now doubles by the try's whole length, so a section whose claims a home has ended still wins in the end. |
| No more time for locks once a stamp is slow | On paper. If the narrow machine leads the root, everybody's stamps are slow: the median was 226 ms. |
| A home measures the lag itself | On paper. Each new leader would have to learn it afresh. |
| **A home grants what the median coordinator asks for** | Chosen. It costs a byte in each prepare, and changes little where all are slow. |

A limping program's bound doubles only once for its link's sake, or its losses would soon have earned it 4 s. So its section that needs over a second of round trips on a busy line waits until it is well.

| the others' slowest section, in one run each on different machines | before | after |
|---|---|---|
| 100 Mbit/s, at two machines in turn | 2.65 and 2.41 s | 1.31 and 1.41 s |
| at the root's leader | 4.27 s | 1.46 s |
| the three, but for each fault's first 4 s | 4.27 s | 0.90 s |
| 120 ms late; 64 busy loops; 20 disk operations a second | 1.09; 0.87; 0.69 s | 1.06; 0.77; 0.74 s |

The others now kept 93% of their rate or more, under each fault.

**Why the tests missed it.** The simulator's narrow link is one fair queue, so a round's answers come together. Real connections stall one by one, for seconds.

## A narrow leader
`holdfast chaos` with `narrow-leader` three times over, on a quiet machine of 8 cores, had 1.98, **2.59**, 1.53 and 1.42 s with seeds 1, 2, 5 and 6. There only a node is narrow, and no program.
We traced it on 8 cores of a busy machine, with the waits of each slow section and a throw-away line for each probe's round trip. A slow section has four parts.

| part | how long | why |
|---|---|---|
| before the link is narrowed | up to 1 s | The fault first measures the traffic for a second. The slowest sections began then, and were already waiting for busy lines. |
| until the leader is found to lag | 0.4 to 0.8 s | The queue grows slowly, since the threads that wait send nothing. Up to six round trips in a row stay under 100 ms. |
| until all its homes serve again | 0.1 to 0.5 s | Two needless trips over the narrow link; see below. |
| the backlog on busy lines | 0.5 to 0.9 s | All threads have been waiting, and go on in turn. |

- **A hand-over waited for a receipt.** Raft tells a successor to stand once it has acknowledged the last entry. Through this link that took longer than the 200 ms after which the leader steps down anyway.
  The entries are ahead of the word on one connection, so a leader that limps by over 100 ms now sends the word at once. Stepping down at once did as well, but picks the heir by its log, and so at times the wrong one.
  If the successor does lack an entry, it may lose the election, as after a stepping down.
- **A new leader asked the old root for the view.** It had its stamp from the new root, but may use that only with a view as new. The old root's pulses were still arriving, so the node went on reporting there.
  Three times a home stood elected but idle for 0.25 to 0.3 s after the root had moved. A stamp that is ahead of the view now also says where to report. The tests missed it because a root that is killed sends no late pulses.

In the simulator the first now takes 183 ms instead of 275, and the second 15 ms instead of up to 405. Neither is on the path of a section without a fault.

| on real processes, one run each, at load averages of 70 to 115 | seed 1 | 2 | 5 | 6 |
|---|---|---|---|---|
| the slowest section before | **2.74 s** | **2.54** and 1.97 s | | |
| stepping down at once | 1.95 s | 1.60 s | | |
| both changes | 1.54 s | **2.15 s** | 1.68 s | 1.82 s |
| as committed, on a later version, at a load average of 50 | 1.78 s | **2.44 s** | | |

With both, a narrow node's homes all served within 0.25 s of its verdict, in each of the third row's twelve faults. Before, six of nine took 0.3 to 0.5 s.

**Still open.** Seed 2 narrows a node that has just inherited a home and the root, and still breaks the bound. The 2.15 s was a call that began a second before the link was narrowed.
In the run with 2.44 s, ten sections and calls missed it. The homes had moved as quickly, but the slowest then waited another 0.8 s for one busy line, and we do not know behind whom.
Counting trips from 50 ms, if the last is over 100 ms, would have found the leader 0.1 to 0.2 s sooner in these traces.
But a pause of a quarter of a second would then cost a sound leader its homes, so we did not try it.

## The program that stood still for 10 s
Its logs are lost, and it has not happened again, so **its cause is not known**. We read all that a timeout sets off. It ends one try, which frees that try's turn and claims, and nothing else: reads are repeated every 2 s at most, and
commits are settled. A claim that is held until its try times out does stop others for 10.05 s, as a test of the above shows without its fix. But it stops all programs alike, and only those threads that want its line.

What fits "one program, at one node" is a connection that brings nothing while the kernel reports no repeats. That we never noticed, for any length of time.
BBR can do it: in the narrow runs one connection's pacing rate fell to 50 KB/s, at which a segment of 60 KB takes over a second. But we sampled every socket for six minutes, through five hiccups of half a second, and saw
no rate under 800 KB/s outside those faults. So we did not restart congestion control more eagerly, and chose a test that needs no cause.

| option | verdict |
|---|---|
| The coordinator has the link replaced when its questions go unanswered | On paper. They also do behind a large section on a narrow link, which would then never arrive. |
| Receipts for programs only, with three times of their own | Built first. |
| **The listener always has the last word** | Chosen. It is exact when messages cross, so it needs no new time, and it covers links between nodes. |

A link that crawls, but brings a byte every 0.8 s, is not replaced.
