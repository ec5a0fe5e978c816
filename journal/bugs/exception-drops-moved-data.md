---
status: fixed
---
# exception-drops-moved-data: elements that were moved in are in neither place

**Fixed:** such an exception now [undoes the whole section](../decisions/undoing-whole.md), and the tracking of moves that is told of below is deleted.

**Found by.** A model reading the reference of 0.2.0.

**How it showed.** A plain section moved a local container into the space, and threw. The local one was empty, and the space as it had been.

**Cause.** An exception drops the writes to the space, and keeps the local ones.

| option | result |
|---|---|
| Give the elements back | Reasoned. It breaks the rule that local memory stays as it was at the throw, in silence: a batch that the program had cleared would return. |
| Refuse any exception after a move into the space | Reasoned. It refuses `push_back(Order{...}); throw`, where nothing is lost. |
| **Refuse if the source outlives the section** | Built. |

**Fix.** Each move of a local container that has elements tells the runtime, which follows them through parameters, temporaries and scratch containers (`runtime/moves.hpp`).
If an exception leaves a section that has moved any into the space from a container which outlives it, the whole try is undone, and throws `Invalid`. [Owners](owner-moved-out.md) have the same rule.
A model reading the first version found that it missed a `swap` (swapped-batch-is-lost), and blamed a container for its neighbour or its predecessor (stale-move-refuses). Each container is now followed by its own address, until it is destroyed.
A third found [more ways there](moves-that-still-vanish.md).

**Cost.** `orders.push_back(std::move(order)); throw Full();` now throws `Invalid` if `order` is declared outside the section, even if nobody looks at it again. Each move or destruction of a local container makes a call, which does nothing outside sections.

**Why the rest is open.** Any other class's move is only loads and stores, like those of `to = from; from = 0;`, which the rule for exceptions must keep. That includes a `std::` container with `holdfast::allocator`.
For those, a comparison between an allocator in the space and a local one was taken for a move, since libstdc++ makes one in each move assignment. That was built, and refused the moves of a `vector` and a `set`.
It also refused every move of an empty one, Holdfast's own included, since an allocator cannot see its container. It was dropped.
A `merge` or `splice` between two of those is refused, in either direction, because it leaves a local pointer in the space or frees a node on the wrong side. Taking the last nodes of a singly linked one does neither: the first use of them outside a section stops the program.

**Test.** `plain::exceptions`, in its case `what_was_moved_in_is_back_whatever_way_it_went`, and against its model.
