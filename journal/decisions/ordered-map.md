# An ordered map that many threads can change

**Problem.** `holdfast::map` is a red-black tree with a count, so its writers take turns. A trial of 0.3.0 as a new user made 358 inserts a second from one thread, and 360 from 32.
The aim was half of `Map`'s rate for lookups and inserts, from 1, 32 and 625 threads, at a thousand entries and at ten million.

The [guide](../../docs/guides/ordered-map.md) has the interface, and [the layout](../../crates/holdfast/collections.md#ordered-maps) the mechanism. A verdict without figures is reasoning: that option was not built.

## A node

Conflicts are found by line, so the question is which lines an insert must read and write.

| option | verdict |
|---|---|
| Sorted entries | An insert shifts half the leaf, and writes its count. All inserts into a leaf conflict. |
| Any free slot | An insert writes one line, but reads all to learn whether its key is there. |
| One bucket by hash | With 7 entries to a bucket, the first overflows when the leaf is about a third full. |
| The emptier of two buckets | Chosen. That is about 80%, removal needs no tombstone, and two inserts meet one time in 64. |
| Many trees, chosen by hash | Ascending keys would spread, but every scan would read every tree. |

A scan sorts each leaf, and reads all of it, which rules out phantoms. Index nodes have the same form. So one piece of code changes both, and splits under one parent seldom meet.

## The way down

If a section read the index, it would wait a round trip for each level that is not cached, and bring those homes into its commit. So each process keeps copies that nothing updates, and the leaf's header confirms the result.
A stale copy may lead into freed memory, so each node has a random tag that its parent knows. A serial alone would not do: a load puts its nodes into the space before it commits, and an old link could find one.

## Giving memory back

Nothing counts a leaf's entries. A removal looks at the whole leaf only if it leaves both of its key's buckets empty. That always happens at the last entry, and seldom in a leaf that is a third full.
It reshapes only within the memory that it frees, so it [works in a full space](../bugs/removal-needs-room.md).

## Keys

A comparison function cannot be shared by four languages. So a key is numbers of one type, which the handle names, stored so that bytes compare rightly. Strings of any length are not built: they would need slots of varying size.

## First figures

All are sections a second by `holdfast bench map`, on three nodes and one program that shared four cores of a machine whose load was 80 to 130. The build was a release without LTO.
Runs took 1.5 or 2 s, and the two maps ran in turn. `Map`'s own rate varied twofold between runs, so take a ratio as good to a third. A map of a thousand entries grows to about 20,000 in a run of inserts.

| even keys: ordered, and `Map` | 1 thread | 32 | 625 |
|---|---|---|---|
| lookups, a thousand entries | 1,800; 2,555 | 17,195; 22,041 | 32,934; 36,715 |
| inserts, a thousand entries | 124; 112 | 1,829; 2,218 | 4,247; 6,741. Again: 6,977; 12,502 |
| lookups, ten million | 1,150, 1,323, 1,962, 2,131; 2,695, 1,825, 2,211, 1,909 | 11,052; 11,829 | 19,035; 19,208 |
| inserts, ten million | 131; 166 | 2,807; 2,111 | 7,675; 11,879 |

| other keys, 625 threads: ordered, and `Map` | a thousand entries | ten million |
|---|---|---|
| skewed lookups | | 25,361; 23,610 |
| skewed inserts | 6,052; 8,572 | 3,746; 11,011 |
| ascending inserts | 1,842; 8,579. From 32 threads: 2,042; 2,530 | 1,481; 14,441 |

So even keys meet the aim, and skewed or ascending inserts from 625 threads missed it. They meet in a few leaves, whereas a hash spreads them. Loading ten million entries took 9.1 s, and 21.6 s into a `Map`.

### One splitter

The first version, with nodes of one page, collapsed at 625 threads. The guess had been that conflicts in buckets would set the limit, but a section took only 1.5 tries, while the slowest took 2 s.
Every section that finds a leaf full writes all of it, and one that loses claims all of it for its next try. So they passed one by one. Now one section of each process splits, and the others sleep until the header changes.

| inserts, 625 threads, a thousand entries: ordered, and `Map` | even | skewed | ascending |
|---|---|---|---|
| everybody splits | 1,956; 7,813 | 1,554; 6,359 | 470; 7,155 |
| one splits | 4,174; 7,561 | 2,615; 6,116 | 972; 5,763 |

### The width of a node

| | 4 KiB | 16 KiB | 64 KiB | `Map` |
|---|---|---|---|---|
| even inserts, 625 threads | 8,691 | 6,977 | 7,686 | 12,502 |
| skewed inserts, 625 threads | 3,612 | 6,052 | 5,449 | 8,572 |
| ascending inserts, 625 threads | 850 | 1,842 | 3,725 | 8,579 |
| ascending inserts, 32 threads | 1,369 | 2,042 | 3,323 | 2,530 |
| scans of 100 entries, 32 threads | 14,324 | 11,201 | 6,341 | |
| lookups, 32 threads | 25,595 | 30,448 | 22,487 | |

16 KiB was chosen, since 64 halves the rate of short scans.

## Ascending and skewed keys

625 inserts in flight need thousands of buckets, and ascending ones all go to one leaf.

| option | verdict |
|---|---|
| Empty leaves ahead of the keys | On paper. Neighbouring keys still share one leaf's 127 buckets. |
| Any leaf widens when it is busy | On paper. One that has cooled is never split again, so it would slow scans for good. |
| The last leaf widens when it fills quickly | On paper. "Quickly" depends on the machine. |
| The last leaf widens when its buckets were fought over | Built. A retry marks its bucket in the byte that it writes anyway, so all processes count, and losses on other data do not. |

Single runs of 2 or 3 s, on three nodes and four shared cores, from 625 threads, as shares of `Map`'s rate. Runs of one build differ by a third.

| after each step | ascending: a thousand entries; many | skewed: likewise | slowest skewed insert |
|---|---|---|---|
| before, from above | 0.21; 0.10 | 0.71; 0.34 | |
| the wide leaf | 0.85, 0.96; 0.50, 0.75 | 0.57, 0.42; 0.59, 0.72 | 0.9 to 1.9 s |
| its new leaves take its own room, and sleepers stand aside | 0.89; 0.69 | 0.51; 0.61 | 1.5 s |
| all inserts wait for a split, not only those that find no room | 0.82; 0.76 | 0.22; 0.49 | 2.5 s |
| a try that stands aside gives up its place at the scheduler | 0.63, 0.84; 0.63 | 1.13, 1.07; 0.70 | 0.8 s |
| the same, but only those with no room wait | 0.54, 0.95; 0.49 | 0.90, 0.86; 0.87 | 0.7 s |

The guess for skewed keys had been conflicts in a few leaves. The slow log showed stalls of 500 ms instead. A coordinator lets 64 tries compete at the scheduler, those were asleep waiting for the split, and the splitter was the 65th.
Taking the wide leaf's own room saves about 30 ms of allocating in each split, by the slow log. That and the wait of all inserts gain less than the noise of these runs. The wait stays because without it a splitter's read of the wide leaf took over 200 ms, behind other inserts' locks.

[Performance](../../docs/reference/performance.md#the-ordered-map) has the whole table from 32 cores. Every median meets the aim, and two of the 72 runs do not: skewed inserts from 625 threads (0.36), in a run of which the host took 101 core-seconds, and ascending ones from 32 (0.42). The other runs of those cases made 0.89 to 1.42, and neither miss is traced.
Ascending keys from 625 threads are closest to the aim in every run, at about 42,000 inserts a second. Before the limit on tries came back, three runs missed, two of them there.
Left to try: widening by two steps at once, and a quicker split of the wide leaf.
