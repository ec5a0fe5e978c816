# The solver's sections

## The problem
`dispatch` follows pointers: queue, shipment, trucks, stop, edges, and the heap's books for a free and an allocation.
Each read that depends on another is a round trip. A longer section is also open to more conflicts.

## Round trips
| version | rounds of reads | p50 ms | sections/s |
|---|---|---|---|
| read each thing when it is needed | 12.1 | 8.3 | 890 |
| **three waves** | 3.1, 3.1 | 4.5, 4.6 | 1,550, 1,460 |

These are 8 threads on 3 nodes, in a debug build on a busy machine; the first row is the same code with its prefetches
deleted. With 625 threads it is 3.4 to 3.8 rounds, since reads that were fetched at different times must sometimes be
confirmed, and the heap scouts for room.

The waves are the two shards' fronts; the shipment and its shard's index; and all the rest. What made that possible:

- **Handles hold what never changes**, so nothing reads a header first.
- **Keys lie beside pointers.** A shipment holds its truck and its edges, not only its stop. A truck holds its visits'
  positions, so comparing routes follows no pointer.
- **The new priority is known after the second wave**, so the push's leaf comes with the third.
- **The heap can be asked ahead** (`prefetch_for`) for what a free and an allocation will read.
- **The tally is an add**, which reads nothing.

Pushing back to the shard that was popped, and allocating the stop near its shipment, keep the homes at 4.3.

## The search is a section of its own
A search crosses thousands of edges, which change 3,000 times a second, so inside the writing section it would keep
aborting it (on paper: we did not try). The worker opens a read-only section while the writing one is open. The choice may
then rest on travel times a few milliseconds old, but the books are exact.

What `dispatch` rewrites of an edge lies in another array than what searches read. In one array, 20,000 sections a second
would change every page of the cached graph many times a second.

The first version of the long search met its target, at 2.0 times local memory, so we did not build the page-wise array
view that we had planned. It reads twice for each node, and begins with one `prefetch` of the graph, which fetches all the
changed pages in one round.

## Every run on BOX, 625 threads
The machine was shared throughout. All were verified. [bugs-freight.md](../runs/bugs-freight.md) explains the two big steps.

| state | load average | sections/s | p99 ms | slowest ms | tries |
|---|---|---|---|---|---|
| first version | 56, 79 | 1,400, 2,300 | 4,000, 900 | 6,100, 980 | 1.73, 1.76 |
| retries claim less | 109, 117 | 16,100, 11,800 | 254, 168 | 1,480, 1,270 | 1.06 |
| the other shard is only glanced at | 158, 46 | 9,300, 17,600 | 422, 299 | 1,850, 1,250 | 1.05 |
| the same, faulty run | 140 to 96 | 9,900 | 426 | **3,040** | 1.08 |
| peeks do not wait | 42, 42 | 24,700, 26,700 | 102, 75 | 346, 201 | 1.04 |
| the same, later | 149, 127, 109 | 11,100, 22,200, 10,800 | 136, 87, 133 | 266, 250, 256 | 1.04 |
| the same, faulty run | 98 to 152 | 21,900 | 104 | 810 | 1.05 |

The first faulty run failed the 2 s gate, and not at a fault: its slow sections came in its last seconds.

Our wrong guess was that the queue's heads would be the limit. Both collapses were in the heap's books, on lines that no
program ever names. Of the conflicts that were left after the first fix, about two thirds were on the queue.

## An exact queue, by calls
With one shard, plain sections make 72 to 136 a second. The same section as a call made only 490 to 850, on a machine with load averages of 120 to 135, and two
of three such runs of 256 threads had sections of over 2 s. Every call wants the queue's next shipment, so a call that misses a line stops all of them, and we
take it that nearly each one missed: the executor follows pointers, but edges go by number, and the leaf for the requeued shipment by its time.

| change | sections/s |
|---|---|
| edges are booked by adds, which need no line | 1,090, beside 670 without. Not kept, since the leaves still miss. |
| the call that refills the queue's front prefetches for all its shipments, some twenty | 2,200 and 3,300, at load averages of 81 and 61 |

The second needed `Queue::upcoming`. It still costs at least three round trips for each refill: the leaf, its shipments, and what those lead to. Looking one leaf further
ahead would hide them, and was not tried. The runs are the sitting `exact-dispatch` in [box.csv](../../bench/results/box.csv).

A procedure cannot open the read-only section for the search, and should not spend a millisecond on one. So a worker searches after its call, and
its next call stores the offers. They are then used at the shipment's next turn, one period later than with plain sections.

## Its processor time
A section takes 2.7 rounds of reads, and 1.04 tries on BOX, so there is no round trip left to remove. Its thread spent much of its time moving futures, since that of every read had room for a whole round trip.

| four crowded cores, without LTO, each pair in turn | sections a second | against |
|---|---|---|
| **the parts of a read that wait are boxed** | 4,623; 4,575; 4,582 | 3,650; 3,715; 4,193 |
| the solver uses mimalloc. Dropped: it also took 1.2 GiB, and not 170 MiB | 3,037; 2,716; 3,530 | 2,948; 3,325; 3,612 |

The box cost the main job nothing that we could see: 128 to 134 µs in its program, against 135 to 146. On BOX one verified run then made 61,600 a second, and the solver's own threads took 180 µs of the 350 for each.
