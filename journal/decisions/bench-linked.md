# Benchmarks on linked data

`rewrite` knows all its addresses beforehand, and `dispatch` has sharded queues and explicit prefetches. So neither showed
what a customer's own trees and queues cost. The programs in [bench/linked](../../bench/linked) do, and this entry says how they
came to be [as they are](../../bench/workloads.md#linked-and-busy-data).

## A harness of their own
`holdfast bench` is in Rust and is built with its library. These programs must be C++, and the same source must link with older
libraries. So they have their own harness, on the public interface alone. What older libraries lack (`hf_stats`, `hf_define`,
`hf_call`) is declared weak.

An older library cannot count its round trips. The kernel can count how often a thread sleeps, and in a steady run that is the same:
229.9 sleeps against 229.8 round trips a section on `trees`, and 18.0 against 18.3 on `queues`.

## Which updates of a killed process took place?
`rewrite` [works that out](bench-verification.md) from the data, because the seed says which records each section writes. What a pop
writes depends on what it finds, and on one queue all threads write the same lines.

| option | why not |
|---|---|
| Sum a token for each update in the records | One sum cannot be solved for hundreds of threads' unknown counts. |
| Keep the last few updaters in each record | A busy record has forgotten them within milliseconds. |
| A file of acknowledged counts, mapped into the process | It does not survive a power loss, and leaves one unknown update for each thread. |
| Check only the survivors exactly | The calls of a process that dies with the executor are the ones most likely to go wrong. |
| **Each update adds to its own thread's line** | Chosen. It is exact, and the same for every workload. |

The price is a line in each commit that the customer's update does not have, often on a further home. We have not measured it.

## Not flattering the cache
The quick way to load a tree is a subtree at a time, which puts each node beside its relatives. A library that fetches a line's
neighbours would look far better on that than on a tree which grew by inserts. So the loader allocates all nodes first, and then deals
the keys to them at random.

Keys are drawn uniformly. A section then waits 230 times without a cache. The program that first showed the problem waited 80 times, so
this `trees` is the harder one. Its four million nodes also take long to warm: a run that is to show a warm cache needs a long `--warmup`.

Shipments and trucks lie in one array, since allocating 230 million of them one by one would make FLEET's loading slow. So a library
cannot learn their size from the heap.

## Do the checks work?
The tests plant lost, doubled and partial updates, a wrong result and a leak. The invariants were tried once, outside the tests, with a
mistake in each structure: an uncle left red, a sloppy comparison in the pairing heap, levels of the skip list left linked, and the wrong
child in the binary heap. Each was reported. The tree's went unseen at first, in a short run on 20,000 nodes: loaded at that size, no red node has
a red sibling, so the faulty line probably never ran.

## The first runs
They are in [linked.csv](../../bench/results/linked.csv). The machine was shared with compilers and tests, at load averages of 50 to 180 on 32 cores, so
the rates say little. `trees` on `ade43b5` made 1,107 a second early on, and 179 a quarter of an hour later. The counts of round trips hold.

| | `ade43b5` | with calls, and no cache for writers yet |
|---|---|---|
| `trees`, three runs in turn | 179 to 292 a second; 229 waits a section | 175 to 293; 228 to 230 round trips |
| `queues`, three runs in turn | 126 to 655; sections of up to 35 s | 641 to 665; up to 9.6 s |
| `queues --one` | 111 | 96 |
| `queues --one --calls`, three runs in turn with Redis | | 6,162, 11,604 and 884; Redis made 12,020 to 13,936 |

Every run verified. Three found freezes in the first version of calls:

- `queues --one --calls` twice made 40 a second for its first 11 or 12 s. Calls ran in their callers, one after another, until the executor's process was killed.
- The faulty run of `queues --calls` had sections of 14.6 s, some time after a node had been cut off, and of 8.9 s while the executor was paused.
