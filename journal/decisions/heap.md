# The heap

**The problem.** Allocation happens inside sections, from tens of thousands of threads, in a space of a few MiB or of 2 TiB.
A terabyte must cost no more than a page, freed memory must join up again, and a process that dies must leak nothing. Sections
conflict by 64-byte line, and each dependent read is a round trip.

The books are ordinary shared memory, so undoing, durability and crashes come free. What is left is a layout in which
unrelated allocations touch different lines.

## Layouts

Only the last was built. The others were weighed on paper.

| layout | why not |
|---|---|
| A free list or a bump pointer | One word for everyone. |
| An arena owned by each thread or process | A dead owner leaks it, unless there are leases and a sweeper. Blocks freed by others go back to the owner's line. |
| Slabs of size classes, one line of books a page | Whoever frees a young block meets the thread that is still filling its page, and a queue does just that. Empty slabs must be handed back. |
| Small blocks from one end, large ones from the other, with separate books | A hole of one kind is no use to the other, so "full" would be false. |
| **One map for all sizes, owned by nobody** | |

The map has a two-byte entry for each 16 bytes, so one line describes 512 bytes, on the same home as those bytes. Above that, each
home has a tree of *marks* (one block covers this node) and *counts* (bytes in use below it). Three things make it work:

- **Counts change by adds,** which do not conflict. So even the top of the tree is exact, with no word to fight over.
- **"Is this place free?" is a list of ranges that must be zero,** known before anything is read. It takes one round trip for any size.
- **Choosing is apart from taking.** A process keeps *patches*, pages that it believes have room, and lends one to each open try.
  They are hints, found by peeks that conflict with nobody. A wrong hint costs a retry, never a wrong answer.

Patches belong to tries, not threads: there are then as many as there are tries in flight, and futures work too.

The price is memory: entries are an eighth of the small blocks' bytes. There are no size classes, so there is little other waste.

## Counts, on plain memory

From `cargo test -p holdfast --lib heap -- --nocapture`. These do not depend on the machine.

| | |
|---|---|
| round trips for an alloc of 48, 1,000 and 4,096 bytes | 1.00, 1.04, 1.12, at one home |
| for a free | 1, and 0 more if prefetched with other reads |
| 1 TiB in a 2 TiB space on 12 homes | 6 round trips, 195 KB |
| how full blocks of one size get the space, ten sizes from 16 bytes to 1 MiB | 93.8% to 100% |
| 60 MB allocated and freed at random with 2 MB live | stays within 3.1 MB |

Conflicts when all the tries of a round are open at once, and each frees another's block:

| processes, tries, bytes | first version | now |
|---|---|---|
| 1, 625, 64 | 0% | 0% |
| 16, 625, 64 | 17% | 0.01% |
| 16, 10,000, 64 | 90% | 0% |
| 200, 2,000, 64 | 21% | 5-6% |
| 16, 625, 1,024 | 24% | 0.03% |

**Wrong guess:** that two processes on one patch would soon see each other's blocks and part. The loser marked as used the very
bytes that the winner had taken, so it was never surprised, and they went on in step. Now a failed try rewinds its patch, and
its retry finds the stranger. (The second column also leaves out 20 rounds of warm-up where the first left out 12.)

## On real nodes

`holdfast bench heap`, 12 homes, 3 replicas, one machine whose load average from other work was 40 to 100. So the rates are rough,
and one run each; the tries are the figure to trust. The first column is a release build on 6 nodes, the second a less
optimized one on 3.

| threads, bytes | peeks wait like reads | peeks do not wait |
|---|---|---|
| 625, 64 | 7,300/s, 1.35 tries, p99 823 ms | 52,400/s, 1.001 tries, p99 51 ms |
| 10,000, 64 | 4,700/s, 1.68 tries | 51,000/s, 1.001 tries |
| 625, 4,096 | 6,500/s, 1.33 tries | 30,400/s, 1.000 tries |

**Wrong guess:** that the figures on plain memory would carry over. There a peek was free. On a real home it was a read of the newest
bytes, so it waited on counts that always have an add prepared, and a home refuses adders for the sake of a starving reader.

**Large blocks were serial** ([contention.md](contention.md) says how they were later spread out). Everyone's first fit is the same gap. With 64 threads and blocks of 1 MiB that collapsed to 28 a second
at 2.7 tries, where one thread made 200. They now queue at one line before they search: 376 a second at 1.05 tries, and 122 for blocks
of 100 KB. (One run at load average 100 made 41 a second, with a section of 9 s; it was not explained.) Spreading them out would need 48 MiB between
neighbours, since a line of marks spans that much, and would break up the free space. A search also needs every home.

## Roots

A hash trie in each slot: a name lives on one home, a lookup is one round trip, and creating two names conflicts only if they want
the same place. One vast sparse table would be simpler, but costs a page for each name and cannot be listed. A name that is removed
[leaves its 512 bytes to the next](../bugs/null-root-keeps-room.md) whose path leads there.
