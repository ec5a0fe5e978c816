# Priority queues, and the map

## The problem
The solver's authors have linked priority queues. In one machine's memory, following a pointer costs nanoseconds. Here
it costs a round trip, 0.2 ms at best, and while a section waits, everybody who wants the queue's head waits too. So a
queue's cost is the number of reads that depend on each other, and the number of lines that everybody touches.

## The exact queue
| option | dependent reads for a pop and a push, 4,000 entries | how known |
|---|---|---|
| skew heap, a node for each entry | 20.7 | counted in a model in local memory |
| pairing heap, a node for each entry | 19.5, before allocating and freeing the node | likewise |
| binary heap in an array | about 12 for the pop, fewer with prefetching; every push meets at the size word | on paper |
| sorted list of blocks | 1 for the pop, but a push walks the list | on paper |
| **a front block and a B+ tree of leaves** | 1 for the pop, and 1 for each of the tree's 3 levels for the push | by construction |

We took the last. It is still linked, allocated and freed in the space, but by the block. Three choices matter:

- The **front** is at a fixed address and the handle says where, so no header is read first.
- **Leaves are unsorted.** A push appends, and writes two lines. Sorting happens once, when a leaf becomes the front.
- The front and the root are separate blocks, so pops and pushes rarely conflict with each other.

No layout helps the pops: each must see the last one's commit. The exact queue runs at one section a commit, however
many threads there are.

## The sharded queue
Each shard is an exact queue, so there is one implementation. A push picks a shard at random. For the pop, the mean
rank error (more urgent entries passed over) of 64 shards was, in a model in local memory:

| a pop looks at | after 10,000 pops | 100,000 | 500,000 |
|---|---|---|---|
| one shard | 582 | 1,978 | 4,029 |
| **two shards** | 52 | 52 | 49 |

With one choice the shards drift apart without bound. Two choices are the MultiQueue of Rihani, Sanders and Dementiev,
whose mean rank error tends to about 5/6 of the shards. Both fronts come in one round trip.

`holdfast bench queue` on 3 nodes with 3 replicas, 3 s a run. The machine was shared and had a load average of 92 on 32
cores, so the rates are low and rough. The rank errors do not depend on that.

| threads | shards | sections/s | tries | rank error: mean | p99 | max | 5/6 of the shards |
|---|---|---|---|---|---|---|---|
| 1 | 1 | 606 | 1.00 | 0 | 0 | 0 | |
| 16 | 1 | 276 | 1.01 | 0 | 0 | 0 | |
| 64 | 1 | 195 | 1.01 | 0 | 0 | 0 | |
| 1 | 8 | 533 | 1.00 | 4 | 21 | 25 | 7 |
| 4 | 32 | 1,251 | 1.08 | 24 | 92 | 164 | 27 |
| 16 | 128 | 2,188 | 1.10 | 103 | 400 | 699 | 107 |
| 64 | 512 | 6,861 | 1.12 | 406 | 1,561 | 2,883 | 427 |
| 256 | 2,048 | 11,963 | 1.13 | 1,693 | 6,528 | 13,269 | 1,707 |
| 64 | 64 | 2,940 | 2.25 | 44 | 185 | 314 | 53 |

So order and rate are traded directly: with one shard a thread, half the tries are lost.

At first both fronts joined the read set, so the shard that was passed over could abort the section, and its home took
part in the commit. Which shard to pop is only a choice between right answers, so the pop now *glances* at prefetched
bytes without validating them, and really reads only the winner. On `dispatch` that took the homes a section touches from
4.9 to 4.3, and its tries from 1.06 to 1.05. We had expected the conflicts to halve.

Emptiness is exact. After two empty shards a pop looks at 16, 256, and so on, and says "nothing" only when it has read
every shard's count. Those are then the very lines that `pop_wait` sleeps on.

## The map (weighed on paper)
| option | round trips | what everybody touches |
|---|---|---|
| one table that doubles | 2 | the size word, and one huge section to resize |
| linear or extendible hashing | 2 or 3 | the directory's header, at every split |
| **a trie of bucket tables** | 1, and 1 more for each eightfold beyond the expected size | nothing |

The price is room: a table of 8 buckets starts with 9 entries. There is no `len`. A counter kept by adds would not
conflict, but would bring one more home into every insert's commit.
