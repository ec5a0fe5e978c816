# Serials: an address is no identity

**Problem.** A handle was an address and some sizes, so one of a destroyed collection [worked on whatever lay there next](../bugs/freed-memory-is-read.md). Destroy an array and create one of the same size, and the two handles were equal.
The check against the heap saw only free memory, gave up when a home was lost, and [guessed at prefetches](../bugs/many-arrays-crawl.md) to save round trips.

**Constraints.** A handle has 32 bytes, inside programs' structs. Nobody knows where its copies are: C's roots have no layouts, and processes hold them too. Programs of level 2 must read all that is written before `upgrade --finish`.

## New collections

| option | verdict |
|---|---|
| The serial in each block that the handle leads to, and in a last line where there is none | Chosen. It fits in bytes of the header that were always zero. Backups and loads carry it as data. |
| A table beside the heap's books, with a word at each home that a collection spans | It would spare an array the seal's home. But it is one more line for every operation of a map, counts toward a load's limit on writes, and has no room in a space of 16 TiB. |
| The serial spelt in the heap's entries | Every operation on a small collection would conflict with its neighbours' allocation. |
| A line before the elements | An array would no longer begin its block, which leak checks and C++'s alignment rely on. |

Only the first was built. [The layout](../../crates/holdfast/collections.md#serials) has the details.
C++ aligns a small array by creating a page of elements and lowering the handle's count. Built programs go on doing that, so the handle also keeps the count from which the seal is found.

## Old collections

| option | verdict |
|---|---|
| Rewrite the handles that typed roots lead to | It misses C's, opaque types' and processes' copies, and an old array has no room for a seal. |
| Keep today's check until the user copies the data | That leaves the wrong answer in all existing data. |
| Keep a destroyed one's first 16 bytes allocated for good | A thousand of them would leave no large gap. |
| Note each destroyed one under a hidden root | 512 bytes each, for good. And a program that has not yet heard of level 3 could create a collection with those very bytes. |
| Mark each block that is allocated at level 3, in a spare bit of the heap's entry | Chosen. No old collection can lie in such a block. |

So there is no pass over the data that could be killed halfway. A bucket or a front gains the old collections' common serial in the section that next writes it, and then needs the heap no more.
A try fixes its era at its first use. Otherwise a load that saw the level rise would put a collection without a serial in a marked block, and lose it. Backups carry the bit, as format 5.
At first a restore into a cluster below level 3 dropped it, and so did a backup that began before `--finish`. Stale handles then passed again, so both are now refused.

The old block must hold all of the collection's first allocation. At first only its first byte counted, so a small block there let a stale handle into all that lay behind it.

No design can help a handle [whose memory was allocated again before level 3](../bugs/old-handle-reused-early.md): its successor may have the same 32 bytes.

## Costs

`a_serial_costs_no_round_trip` counts them with no cache. A map's get, a pop of either queue and an array's get each take as many round trips as one plain read.
A blank bucket of a map with over 64 takes one more, for the seal, as it did for the heap. A blank bucket of a smaller map, and an empty queue, have lost theirs.

An array takes one more line, and so one more page if its elements fill whole pages. An array of one word takes 128 bytes, where it took 16.
Every section that uses it needs the seal's home, where a read of elements that were not zero needed only theirs. When that home is lost the section waits, where it used to go on unchecked.
A queue's creation writes one line for each shard.
If a salvage zeroes the page of a seal or of a front, that array or shard counts as destroyed. An array's other elements can still be read at the handle's address.
