# A program behind a narrow link, and a link that stands still

[The estimates of peers](peer-estimator.md) left two breaches of the 2 s bound on 16 machines. [peers.md](../docs/internals/peers.md) has the design, and [limping.csv](../bench/results/limping.csv) the runs.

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

**Still open.** `holdfast chaos` with `narrow-leader` three times over, on a quiet machine of 8 cores, had 1.98, **2.59**, 1.53 and 1.42 s with seeds 1, 2, 5 and 6. There only a node is narrow, and no program.
The three slow sections that the report lists began within 0.6 s of a fault's start. We have not traced them.

**Why the tests missed it.** The simulator's narrow link is one fair queue, so a round's answers come together. Real connections stall one by one, for seconds.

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
