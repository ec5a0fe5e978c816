# Claims: a dead worker's jobs come back

**Problem.** The quick way to dispatch is to pop, search outside any section, and commit. A trial of 0.3.0 as a new user killed such a worker twice, and stranded 14 and 28 shipments. The ported solver survived only by a list of its own, which every thread changed.

The [guide](../../docs/guides/claims.md) has the interface, and [the layout](../../crates/holdfast/collections.md#claims) the mechanism. Only the chosen options were built, so the verdicts on the others are reasoning, not measurements.

## Where a claim is kept

| option | verdict |
|---|---|
| Leave the entry in the queue, under a later priority | The claim would be found by a search, and `complete` would conflict with pushes. Priorities are the user's, and no clock. |
| A list for each program | Its head is a busy line for 625 threads, and a queue's `destroy` would have to find every list. |
| A `Map` from tokens to entries | Eight claims share a bucket, and a value of 1,024 bytes leaves no room for the owner. |
| Slots of whole lines for each shard, found from the root's header | Chosen. `complete` touches one line. The header had six free bytes, so old queues need no migration. |

A count of the slots in use would be a busy line, so there is none. Tables therefore cannot tell when they are empty, and stay until the queue is destroyed.

## Who takes it back

A search inside each `claim` would make all of a machine's workers repeat it after a fence, and would not serve those who sleep. So the sweeper's thread does it, once for each process, and its push wakes the sleepers.
That leaves one gap: a program that starts after all others have died would find the queue empty before the first search, and might end. So a `claim` that finds nothing waits for a search that is due.

A deadline in wall-clock time would let any process judge a time limit. But one machine whose clock is a minute ahead would then take back every claim at once, and no job would ever complete.
So only the claim's own process judges it, by its monotonic clock. A process that cannot is fenced within 3 s anyway. The price is that an executor cannot claim for a caller, so such a call runs in its caller.

## A late worker

`complete` could have returned false, as `remove` does. A worker that ignored it would save its result a second time. So it fails the try, with an error of its own that a worker can tell from its mistakes.

## Figures

On three nodes, with four cores of a machine whose load was over 100: a process with 256 claims was killed, and then another was stopped. Their jobs were all back in the queue after 3.25 and 3.20 s, of which the fence takes 3.
The suite `claims` prints these, and the tries for a job below.

The trial's dispatch loop ran on New York's roads with a queue of 512 shards, beside a feed of 20 commits a second. That was a development build on the same four busy cores, with the variants in turn.

| | pop, search, commit | claim, search, complete |
|---|---|---|
| dispatches a second, 32 threads | 997, 533, 759 | 755, 618, 615 |
| round trips for each | 9.3 to 10.3 | 10.0 to 10.5 |
| dispatches a second, 256 threads | | 1,382, 1,244 |
| the feed's commits a second, beside those 256 | | 20.0, 20.0 |

A later check took a user's loop on New York's roads, with 50,000 shipments in a sharded queue, on three nodes and four shared cores, once. The feed kept its 20 commits a second beside 256 workers.
The claims of a killed and of a stopped worker were back after 3.0 and 3.1 s. Through 34 kills and 38 pauses of workers, and 13 kills and 15 pauses of nodes, no shipment was completed twice for one push, and each was queued once at the end. 33 late completions were refused.

The same check ran on the release build of `37a14dbd`, with other work on its four cores. A fault came every 2 s, so they overlapped: 34 kills and 35 pauses of workers, and 12 kills and 19 pauses of nodes.
None of 76,120 confirmed completions was repeated or lost, and 322 late ones were refused. A lost worker's claims were back after 3.3 s at the median, and within 5 s in 68 cases of 69. The other took 5.02 s, as seen by a program that looked every 100 ms.

| beside 256 workers that | the feed's commits a second, of 20 |
|---|---|
| claim, search and complete | 18.4, 18.0, 20.0 |
| search by `snapshot_read` in one section | 20.0, 20.0, 20.0 |
| search in their writing section | 0.3 |

The workers made only 150 to 300 dispatches a second in all three forms. The cores were shared, so that cannot be compared with the rates above. On four cores of their own, 256 that claim made [1,035 to 1,232](../runs/checks-0.4-acceptance.md).

`holdfast bench queue --threads 64` made 5,442, 3,349 and 3,034 a second with a pop and a push in one section. With `--claims`, which takes two sections, it made 2,417, 2,313 and 2,156.
The freight solver's rate was not measured before and after it took up claims.

## Waking few workers

A push woke every try that had read the empty queue: 433 tries for a job among 625 threads. The homes cannot choose one to wake, since they know only lines. So each process does: one thread watches, and the others wait in line without reading the queue.

| who joins the line | tries for a job among 200 threads, at the median: 1 shard; 1,600 |
|---|---|
| nobody | 222; not measured |
| whoever finds another asleep | 19; 4 |
| whoever finds another asleep or called, unless two entries were found in a row | 3; 3 |

In the first, those who had lost the race for a job found the queue empty together, and all slept at it, so the sleepers grew by one with each job. The exception in the second keeps a busy queue from passing all its work through the line.
A worker that is called first moves its try up to the present. Otherwise it would see the queue as it was, be woken at once, and call the next.
Async sections stay out, because a future that nobody polls would hold up the line. Each process still wakes for each push.

## Locks and barriers

A lock was at first only a recipe: a queue of one entry, and `validate`. It is still that underneath, but has a kind of its own, so that no push can make a second holder.

A barrier's members hold claims on a queue that is otherwise empty. So the search that brings a dead worker's job back also breaks the barrier and wakes its waiters, and nothing new watches for deaths. Only the chosen options were built.

| counting arrivals | verdict |
|---|---|
| One word that each arrival reads and writes | n commits in a row for each round. |
| One word that each adds to | No arrival knows that it is the last, so waiters watch the count: up to n²/2 wakings. |
| A tree of bit masks, eight to a line | Chosen. A waiter is woken once, and a second arrival shows as a bit that is set. |

| after a break | verdict |
|---|---|
| Destroy the barrier, and make another | Survivors race to do so, and the slow ones get `Invalid` in place of `Lapsed`. |
| A new member takes the lost one's place | A survivor that was busy meanwhile never learns of the loss. |
| The next `join` starts it afresh, and ends all other claims | Chosen. Every survivor gets `Lapsed`, and does the same thing: it joins. |

`arrive` names its round. If it did not, a member that repeated it after `Unknown` could arrive in the next.

`holdfast bench sync`, on three nodes and four cores of a machine whose load was over 100, where a commit took about 6 ms: one thread took the lock 75 times a second, and 32 together 25 times, in 10 tries for each turn. So a release still wakes too many.
A barrier made 8 rounds a second with 32 members, and 2 with 625, in 4 tries for each member's round. Each figure is one run.
