# Large homes

Freeing 6 GiB stalled a node for seconds, and so did dropping a replica of that size, or freeing 80,000 pages in one section. [The cluster](../../crates/core/server/cluster.md#large-homes) says what happens now.
The runs are in [large-homes.csv](../../bench/results/large-homes.csv), all on a machine with a load of 65 to 100 from other work.

| | before | after |
|---|---|---|
| another thread's slowest section, while 6 GiB are freed | 1,454 ms | 38 ms |
| dropping the pages of a replica of 6 GiB | 1.2 s | 0.05 ms, and then 205 steps of 2.8 ms, the longest 32 ms |
| another thread's wait, while one section frees 80,000 pages | 1,756 ms and 7 elections, on three nodes | 166 ms on one node, and no election on three |

Reading found more steps that grew: the hash table's growth, opening a stream, a sweep, a leader stepping down, dropping a slot, and a backup's listing.

## A zero is a note
We weighed enacting a large zero in slices under its lock. Then a follower, a checkpoint and a new leader would each have to know of a half-enacted try, and readers would wait for seconds.
A note in the pages is invisible to all of those. It says exactly which pages are still to be visited, and a write cuts its page out. Telling them by their times would be wrong for a slot that
arrives with older ones.

Freeing on another thread was the plain way for a dropped replica. But the core has no threads, a node with one core has no helper, and a copy could have been loaded faster than the old state was freed.

## Wrong guesses
- **That putting chores off costs no memory.** A follower that applied "write, free, write elsewhere" in one go would have held it all. A write that needs a page now empties one.
- **That any write may do so.** A slot's arrival then emptied pages that a leader's readers still needed. The oracle failed 17 wide seeds of 200.
- **That the quadratic unlocking was all of the 80,000 frees.** With it gone, `large-free` still had two and four elections. Each page has 512 bytes in the heap's books, so the try had 43 MB, and the leader's
  longest round took 454 ms. Zeroes now take no room in the ops, which made that 214 ms. Most of the rest was touching fresh memory for old versions, which were all alike, and are now kept once.

## Open
Since this was written, a wide try is [enacted in steps](../bugs/wide-try-stalls-node.md), by a simpler design than the one below. [One round](../bugs/large-entry-stalls-node.md) still grows with its bytes.

A step still grows with the size of one try, up to its 60 MiB: a leader validates it in one round, and enacts it in one. At 43 MB that took 0.45 s here, which can cost an election.

`large-free` with one home and 2 GiB does not pass reliably on a crowded machine. With the zeroes left out it passed at a load of 66, had two elections at 100, and two calls of over 2 s at 248.
Since old versions are kept once it has run once, and passed. In three runs several nodes had a round of 0.45 to 0.7 s in the same minute. A profile of one of them shows no such burst of work, so the threads were waiting.

## The system or the load
Both. A review timed each long round of a node by its thread's own processor time, and by its wait for a core. The machine had a load of 110 to 125 on 32 cores, and the cluster three nodes and one home.

| one try | the longest round | on a core | waiting for one | elections |
|---|---|---|---|---|
| 16 MiB in whole pages | 166 ms | 129 ms | 63 ms | 0 |
| 55 MiB in whole pages, while it is sent to the followers | 530 and 561 ms | 345 ms | 245 ms | 2 |
| 64 bytes to each of 262,144 pages, which is 16 MiB too | 0.2 to 3.4 s | 0.17 to 3.3 s | under 0.4 s | 0 to 3 |

So a quiet machine would stall too, for two thirds as long or more. Half of the last case's profile is the kernel clearing fresh pages. A GiB of those took 0.2 s in some runs and over 3 s in others, presumably when the
virtual machine had never touched them. Each replica pays that in turn as it enacts the try. The cure is to enact a large try in steps under its locks, and it has not been built.

`large-free` failed once more under that timing, with two elections in each group and a slowest section of 1.49 s. At the 80,000 frees the leader had a round of 211 ms: 145 on a core, and 66 waiting for one. So a quiet machine
passes, but with little to spare against a failover time of 200 ms. A test on a new cluster hides that, since a node waits 500 ms for its first 20 s.

While the 2 GiB were written, the followers had rounds of up to 0.9 s, in some of which they neither ran nor waited for a core. We infer that they waited for a helper that had the state. A follower's backlog is
bounded in bytes of the log, and a few bytes there can be a fresh page. That caused no election, but one follower counted as limping.

## Where a wide try's time goes, and a design
We timed each part alone, three times, in a unit test with debug assertions and the system's allocator, at a load of 48. These are times by the clock.

| 16 MiB as | locking | unlocking | enacting on fresh pages | on pages that exist | the same with old versions, a first and a second time |
|---|---|---|---|---|---|
| 4,096 whole pages | under 1 ms | under 1 ms | 2 to 11 ms | 1 to 9 ms | 1 to 13 ms |
| 64 bytes in each of 262,144 pages | 84 to 319 ms | 78 to 651 ms | about 2 s | 39 to 51 ms | 395 to 977 ms, then 144 to 513 ms |

So the cost is by the page, and most of it is fresh memory: 4 KiB for a page, and 512 bytes for its lines' times. No tuning would bring that under the failover time. Nor is it enough to enact in steps, since locking alone can exceed it.
This is the design that we would build. **None of it is built.**

- **Enact from a cursor.** A try of more than a step's pages stays in `prepared` with its decision and a position in its ops. The node's chores move that on. Its locks go when it has reached the end.
- **Apply nothing that passes it.** A follower holds no locks, so it applies no later entry until the cursor has ended. A leader may, since no later try touches those lines, but adds share locks and must still commute.
- **Let no stream end meanwhile,** and no slot leave. Adds are not idempotent, so a copy must never hold half of a try. A leader that steps down keeps the cursor, and a successor finishes its own before it serves.
- **Validate, lock and unlock from a cursor too.** Each step locks what it has validated. A refusal unlocks in steps. The proposal is drawn after the last step, and the checks of fence, lease and slots are made again then.

The other way is to limit how many pages one try may touch at one home, as its bytes are limited. That narrows the interface, so we did not take it. The round of `large-free` was not profiled again: the one run that we tried, at a load of 240, was cut off after 150 s.
