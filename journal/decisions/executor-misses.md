# Why a warm executor still missed, and what ended that

## The problem
On DISTANT, `queues --calls` had calls of several seconds whenever cores were short. The [minute in the callers](../bugs/readers-go-one-by-one.md) was a bug of its own.
The rest were calls about the busiest queue, which stood still at each miss. We expected the heap's metadata to be the main cause, and blocks that the executor sets aside to be the cure.

[Counters](../trials/executor-probes.patch) noted each miss that held up over 100 calls, and why that line had last gone. Nearly every such line had been in the executor before.

| why the line was missing | cure |
|---|---|
| It went back with a queue that had cooled. Those lines were found by pointers, with a guess of 256 bytes for each object. So the walk strayed into the next block, and took the busy queue's whole subtree. | The heap's entries tell an object's length, and a guess stops at a line that the crawl has reached as an object of its own. |
| It had lost its mark as reached. A call frees an entry and allocates it again, and the crawler took the pointer to it for one that it had followed. | Such a pointer is followed again. |
| It was not the busy queue's at all. Two calls from one quiet queue missed the same lines, one after another, and each time all others waited with them. | The second call counts only at its first run. |
| A call on a quiet queue had recalled it: a truck that two shipments share, or a line of entries, which describes eight blocks. | The executor summons that call, below. |
| It held the heap's marks. | They are shared at once. |

## Each change by itself
`taskset -c 0-11 bench/distant --workload queues --calls --seconds 15`, one run each. Other work kept the load of the 32 cores between 45 and 80, and the runs used all that they got of their twelve. So the rates say little, and the counts more.

| | misses that held up over 100 calls | calls a second | p99, s | slowest, s | calls over 2 s in the executor |
|---|---|---|---|---|---|
| before | about 1,300 | 5,900 | 8.3 | 9.1 | 8,710 |
| all but summoning | about 1,100 | 7,800 | 2.3 | 4.8 | |
| summon for a line that crowds have used twice | about 600 | 3,900 | 4.3 | 8.8 | 9,964 |
| **for one that a crowd has used** | about 200 | 8,700 | 1.5 | 3.8 | 32 |
| and allocation looks ahead | about 100 | 6,700 | 2.1 | 4.9 | 209 |

The last three counts leave out kinds of miss that came fewer than ten times. The third row's run lost half its first ten seconds to the machine. The last two had loads of 58 and 81.

Two later pairs, with all changes, ran at loads of 110 to 130. New and old made 3,700 and 2,100 calls a second, and then 4,300 and 3,900. Their p99 was 4.0 and 11.9 s, and 3.4 and 8.5 s. Their slowest took 10.4 and 15.6 s, and 7.3 and 11.2 s.
Every run verified, with no leak, and so did one through the executor's death, and one through a node's and then the executor's. That one had 108 slow calls that were declined, for a cause that we did not trace. **None was on an idle machine,** so the seven times and the 2 s have not been shown.
In the simulator's `distant`, a warm executor makes 35,000 calls a second over the short hops, and 15,000 over the long ones, about as before.

## Summoning
A line that a busy queue keeps using is in an undecided batch. To give it back, the executor stops using it, waits for two batches, lets the rival commit, and fetches it again. That stops the queue for 0.1 to 0.4 s, several times a second.
If the rival is a call, it can come to the executor instead. So the executor answers its recall with `Order::Summon`, and the home takes the line for busy until its period ends. That decides only where a call runs, so no model changes.
A line is summoned for once for each use by a crowd, so one that has left the busy queue goes back at its second recall. The executor's share of the calls rose from 73% to 83%.

| option | |
|---|---|
| Blocks that the executor sets aside, and that return at its fence | Not built. It ends only the misses on entries, under half of them. A free must still read its entry, or a double free would go unnoticed. It also needs a stored list, which would chain all batches, and a sweeper. |
| Pages of the heap for busy structures alone | Not built. It needs no stored format, but again does nothing for the trucks. |
| Fetch a recalled line again at once | Not built. Most of the stop is the wait for the batches and the rival, and that stays. |
| Send every call that meets a held line | Not built. No line would ever go back, and one thread would run all calls. |

## Allocation
The executor asks for more patches while it has 32 KiB left in a stripe, and fetches the next patch's entries ahead. A run that is undone gives its patches back as they were, and each search adds to the stock.
So a call that needs many gets them, and the decline after half a second is gone. Nothing is owned, so nothing can leak.

## The library's queue
Its push, pop and claim are one procedure, whose id is its name alone. With an id for each operation or each build, producers and workers would have had two executors, which take turns at the front.

- **A claim takes its epoch from the call's id.** One in the input could be from before a fence, since a call is sent again under the next epoch.
- **A claim in an executor probes the last table at places that its token decides.** The usual search reads the same three slots for every claim, and so would wait for each worker that completes one. Its random windows would differ at each run, and be missed again.
  A batch cannot allocate pages, so one thread of each process adds a table, in a section.
- **The crawl goes on from a miss that holds up a crowd.** No pointer leads from a queue's front to its index, so every leaf was missed. With 625 threads that took the executor from 36 to 15 µs a call, and the rate from 5,400 to 9,800 pops and pushes a second, at loads of 81 and 134.
- **All queues share the default key.** A key for each would spread many busy queues over executors. But a program's own procedure on the same queue would then always be in another executor, and one executor was busy for only 29% of the time.

`bench/peers/run --rounds 2 --seconds 6 --data 256MiB` on twelve cores, at loads of 80 to 97, in updates a second:

| | Holdfast | Redis |
|---|---|---|
| `library-queue`: a pop and a push, as two calls or two commands | 9,400; 10,100 | 9,500; 10,200 |
| `one-queue` | 5,600; 5,400 | 8,200; 8,800 |

So the library's queue matches Redis there, which flushes only its primary, and misses the target of twice. Claiming, completing and pushing made 4,500 a second.
In other short runs `queues --one --calls` made either about 5,000 or about 10,000 once it was warm, with and without these changes. We did not find what decides that. Its cold start stalled for 3.2 s in one run with them, and for 4.7 and 6.6 s in two without.

## What limits one executor
[Later measurements](executor-thread.md) found that it is the thread after all.

With 625 threads on one queue the limit is a call's latency, and not the executor's thread: by our count about 14 hops and two flushes, and the wait for the batch before. In `queues --one` the thread spends a quarter of its time on the procedure's own reads, which miss the processor's cache.
Several executors with no key were not built. In `queues` one call in five joins two queues, so nearly all busy ones are chained, and [executors would take turns at the busiest head](executor.md#fleet).
