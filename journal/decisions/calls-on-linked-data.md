# Calls on linked data, between machines

## The problem
On 16 machines `queues --calls` fell from 17,000 a second to 2,500, and one section took 293 s, with no fault. On one machine it takes 5,000 threads to show, or delayed hops.

The simulator's [`distant`](../../testing/sim/tests/distant) has that shape: four programs, 5,000 threads flat out, 16 homes, and 256 pairing heaps of Zipf's popularity. One call in five pushes to another queue. A call first runs in its caller, and a run in the executor takes 25 µs.
It has no allocator, and nodes take no processor time. All figures below are from there, in simulated time. **Real processes have not been measured with these changes.**

There were two causes.
- **A late call was declined.** As a plain section it took a busy head from the executor for several round trips, so more calls became late.
- **The calls of a batch needed a home in common.** One that joined two busy queues often left their batches none. It was undone, and after four times it held back all younger calls on both.

## Each change by itself
One run of 8 s each. The rate is the mean of the last four seconds.

| | hops of 2 to 4 ms: calls a second | slowest | declined | hops of 7 to 14 ms: calls a second | slowest | declined |
|---|---|---|---|---|---|---|
| before | 2,300, falling from 8,000 | 6.8 s | 144 | 1,100, falling from 3,700 | 7.9 s | 606 |
| no call is declined for being late | 4,500 | 2.1 s | 0 | 1,100 | 6.6 s | 0 |
| chained calls share a batch | 30,100 | 0.7 s | 0 | 13,800 | 1.95 s | 0 |
| both | 30,100 | 0.7 s | 0 | 13,800 | 1.95 s | 0 |

With [all three changes](#a-call-that-keeps-being-passed-over), a warm executor makes 34,000 and 15,000 a second. Over the short hops the slowest call takes 1.2 s, through the death of the executor and then of a node.

Once chained calls share a batch, none is late enough to be declined there. Over hops of 20 to 40 ms, with 3,000 threads, 66 still were. Keeping them took the slowest from 7.9 s to 6.4 s, at the same rate.

## No call is declined for being late
Two rules went. One declined a call that had waited a second for its turn. The other declined one whose time to keep its lines had doubled past a second; that time now just stops there.
A call counts as wide only by the misses at which it got farther, so one that keeps losing its lines does not.

Slow procedures [need an outlet](../bugs/executor-saturates.md), since their callers have many threads. The executor now times its runs. It sheds a procedure's calls if eight runs in a row took 0.2 ms, and the calls that could run at once would take over a second.
That cannot feed itself: a call that waits for a stolen line does not count. The price is that over 5,000 calls of a procedure just under 0.2 ms now wait for over a second.

A call that had waited half a second for room in the heap was still declined. [That went later](executor-misses.md#allocation).

## Chained calls share a batch
| option | |
|---|---|
| Send a dependent batch behind the first. | It keeps more of the guarantee, and cannot reach the rate. Its last vote must wait for the first's decision, which takes a round trip and a replication: 12 ms over hops of 3. So a queue could be joined 80 times a second, and at 20,000 calls a second the busiest is joined 1,000 times. Not built. |
| The root votes last on such batches. | That keeps the whole guarantee, since every call needs the root. But the root would log a batch for each commit of a busy line, and have to forget them. Not built. |
| Merge, and let all homes vote at once. | 16,300 a second over hops of 7 to 14 ms, against 13,800. But the loss of *any* home would leave every busy queue in doubt, and such a batch could take no bystanders. |
| Merge, and keep a last voter. | Built. Only the loss of that one home leaves the batch in doubt. No message changes, and the commit model has the last vote already. |

So calls that are chained by shared lines may be in doubt together, and the guarantees say so. A bystander still shares a batch only if it needs the last voter itself. `calls/chains.rs` loses each home in turn, and catches the planted `ChainVotesAtOnce`.

## A call that keeps being passed over
A batch that has had one wait takes no run that would give it another. A call that was passed over four times used to hold back all younger calls on its lines. In one second, 800 calls were passed over for 0.6 s each, and we suspected that rule.
Now it joins any batch that became due after it came. Only so many calls are older than that moment, so the batch is still sealed. That deleted the record of what such calls want. The gain is within the noise.

Hops of 7 to 14 ms, three seeds, with the executor killed after 5 s:

| | calls a second, in seconds 3 to 5 | slowest |
|---|---|---|
| holds back younger calls | 13,600; 13,200; 15,000 | 2.1; 3.3; 2.3 s |
| joins after two passes | 15,300; 15,700; 13,900 | 2.1; 2.2; 2.6 s |
| **after four** | 15,100; 15,400; 14,700 | 2.3; 1.9; 2.6 s |
| never | 14,300; 14,300; 14,400 | 4.0; 5.3; 4.7 s |

With one seed, joining at once or after one pass made about a fifth less, since the busy batch stays open for longer.

## What did not help
When two calls about an address miss one line, the rest wait for it without running. The slow log showed calls on the busiest queue that all waited, step by step, for the lines of one cold queue.
We guessed that this made the cold start slow. [Demanding 4, 8 or 32 such misses, or never waiting](../trials/common-misses.patch), left the slowest call between 1.9 and 2.6 s, against 2.1.

Crawling on from each missed line, or having its home explore after two steps and not five, left it between 2.2 and 3.0 s, against 2.7, with the executor killed after 3 s.
The slowest calls there are a sum: their wait at the old executor, a second with none, and their misses at the new one.

## On real processes
`bench/distant --workload queues --calls --seconds 25` on 32 EPYC cores, with `3d4daf35` and `f66d1f3c` in turn. Neither had a profile. Every run verified. *Stolen* is what the host took from all cores during the run.

| | calls a second | median, ms | p99, ms | slowest, s | stolen, s |
|---|---|---|---|---|---|
| before | 3,400; 3,800; 3,000 | 109; 114; 125 | 18,100; 17,800; 41,900 | 31; 29; 60 | 1; 1; 11 |
| after | 20,200; 17,800; 14,600 | 213; 174; 195 | 868; 868; 4,850 | 1.6; **75**; **68** | 4; 20; 87 |
| after, through the kill of a node and of the executor | 20,700 | 201 | 844 | 1.6 | 6 |
| after, with hops of 8 to 12 ms | 9,300 | 381 | 2,690 | **4.5** | 3 |

So the rate is 5.3 times what it was, by the medians. But **some calls still starve,** in the two runs from which the host took most, and for longer than before. Their rates fell by a quarter and by half, as if threads were getting stuck one by one.

**They wait for the heap's metadata, in their callers.** `HOLDFAST_LOG_SLOW_MS=3000 taskset -c 0-11 bench/distant --workload queues --calls --seconds 20` showed it again, with a slowest of 65 s. Of the calls that took over 3 s, 3,045 ran in their callers,
and nearly all their time went on reading five lines of that metadata at one home, 72% of it on one line. Runs on eight cores and on six had eight such calls and one, and a slowest of 6.0 and 4.9 s.
We suspect that the one decline that is left starts it, of a call that waits half a second for the heap. The simulator's workload does not allocate, so it cannot show this. [That guess was wrong](../bugs/readers-go-one-by-one.md), and [the next steps](executor-misses.md) have their own entry.

## What is left
Over hops of 10 ms [a cold executor still misses the 2 s](../bugs/cold-executor-far-away.md). A warm one is bound by latency: a call waits 70 ms for its stamp to be vouched for, and 220 ms for its batch and the one before.
