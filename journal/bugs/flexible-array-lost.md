---
status: fixed
---
# flexible-array-lost, ptr-tail-lost, ptr-derived-lost, ptr-derived-reads-zero: `->` ended at `sizeof` (fixed)

**Found by.** Models testing the C++ clients and the connectors of 0.2.0.

**How it showed.** `route->stops[i] = x` on a flexible array or an array of one was never saved, though the commit returned. Nor was what a base's method wrote after casting `this` to the real type. Writing sections read those bytes as zeros.

**Cause.** `->` lent `sizeof(T)` bytes. The rest was blank mirror, which nobody read or wrote back.

| option | result |
|---|---|
| Refuse such types when compiling | Sees no cast, and refuses structs that merely end in an array of one. |
| Always lend the whole block | Each element of an array would conflict with all others, and each `->` would read the heap's metadata. |
| Fill the rest of the line | Right only at some addresses, and a round trip more for each new object. |
| **Lend what the type can reach, within its block, and refuse other writes** | Ordinary types read what they did. |

These were reasoned, and only the last was built.

**Fix.** `reach.hpp` finds a last array by the type's fields. `derived.hpp` learns at start-up which classes derive from which, among those that list their fields or pass through a `Ptr`. `hf_block_at` bounds both.
An array of one that lies where an array of its struct would have a later element reaches at least 64 KiB, so that long arrays stay usable. The mirror around a copy holds a filler, and a try that has changed it is refused.
[What no type shows](ptr-reads-outside.md) is a limit.

A tester then found that the first version gave each element of an array of bases a widened copy of its own. That moved parts out of their wholes, took 797 MiB to read 800 KB, and threw where there is no mirror.
Now a read-only copy has margins for up to 512 bytes of overhang, and longer ones share a window. With no mirror, the first such `->` takes up to 1 MiB of its block on either side.
A write further off shows as a page of the mirror that has memory (`mincore`), at a system call for each stretch of pages.

**Cost.** The first element of an array of structs that end in an array of one reads the whole array: 1.4 s instead of 2 ms for 256 MiB, by that tester. Nothing tells it from one struct with a long tail.
 `->` to such a type reads its block's metadata and more bytes, and conflicts on them. Other writing `->` cost 1,340 ns instead of 1,308 in a scan of 5,000 objects (one run, on a busy machine).

**Test.** `cpp::an_arrow_reaches_all_of_its_object_at_one_address`.
