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
| One bucket by hash | Of 31 buckets with 7 entries, the first overflows when the leaf is about 40% full. |
| The emptier of two buckets | Chosen. That is about 80%, removal needs no tombstone, and two inserts meet one time in 15. |
| Many trees, chosen by hash | Ascending keys would spread, but every scan would read every tree. |

A scan sorts each leaf, and reads all of it, which rules out phantoms. Index nodes have the same form. So one piece of code changes both, and splits under one parent seldom meet.

## The way down

If a section read the index, it would wait a round trip for each level that is not cached, and bring those homes into its commit. So each process keeps copies that nothing updates, and the leaf's header confirms the result.
A stale copy may lead into freed memory, so each node has a random tag that its parent knows. A serial alone would not do: a load puts its nodes into the space before it commits, and an old link could find one.

## Giving memory back

Nothing counts a leaf's entries. A removal looks at the whole leaf only if it leaves both of its key's buckets empty. That always happens at the last entry, and seldom in a leaf that is a third full.

## Keys

A comparison function cannot be shared by four languages. So a key is numbers of one type, which the handle names, stored so that bytes compare rightly. Strings of any length are not built: they would need slots of varying size.

## Figures

FIGURES
