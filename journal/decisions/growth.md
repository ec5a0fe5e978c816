# Making the space larger

**The problem.** The size was sealed in the cluster file, and the heap's books were laid out by it. The customer's space has exactly 2 TiB, where its books begin, so a larger one took a restore.
Plain pointers also need the new addresses to be clear in every process, and MPI maps memory among them.

## Who knows the size
The file keeps the founding size, which fixes where the books lie. The view has the rest, so no file goes stale.

| option | verdict |
|---|---|
| A word in the books, read when an address seems to lie outside | On paper. A plain pointer is judged before any read, and nobody could refuse. |
| Two stages: reserve, then use | The [model](../../testing/model/src/growth.rs) has a quick program hand a new block to one that has yet to hear. |
| **Three: reserve, address, allocate** | Each ends when every live epoch has said that it follows. A silent program is fenced as usual, and follows the view before it takes an epoch. The root drives it, so the command may die. |

## Where the new books go
Nothing is moved or rewritten, so there is no state in between.

| obstacle | option | verdict |
|---|---|---|
| The trees have too few levels. | Give every space the most levels | Each allocation and free would make up to two more adds. |
| | Add a level, and sum up the counts | One section over every home, against all allocations. |
| | **Several trees side by side** | Their places follow from the same rule. A search for a large block visits each, so there are 256 at most. |
| The books begin at 2 TiB. | Found every new space with the high border | Simple, and no help to a cluster that exists. |
| | Copy the books up | An eighth of the data, under load. |
| | Swap the two ranges below the library | Every access to the books of every cluster would be translated, at dozens of places. |
| | **Data past 2 TiB takes the offsets from 16 TiB on** | Those were unused, and exactly as many. Only the step between address and offset changes. |

The price of the last is a seam at 2 TiB, which no block or access may cross. Splitting an access there would be easy, but a block would be two in the books.

A single-file backup goes by addresses, and walks the books as if the space had its largest size. So neither a growth during the backup nor a root that has forgotten one loses a block.

## What `init` prints
The figures come from the node's own rules for room, for small blocks, whose entries add an eighth. A machine's nodes share its memory evenly by default, so a gateway counts as much as a node with data.

They were checked on three nodes with a space of 512 MiB, given just the lesser figures, once each on a crowded machine. With 1.2 GiB and disks of 1.6, it filled with blocks of 1 KiB and the nodes peaked at 790 MiB.
With 565 MiB and cold pages, it filled with blocks of 16 bytes to 8 KiB while a node was killed every 4 s. In both runs every page came back once all was freed. No larger space was tried.
