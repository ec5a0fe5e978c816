---
status: fixed
---
# small-blocks-swell-section: a section took 10 KB for each small local block

**Found by.** A model that used 0.4.0 from its documents alone.

**How it showed.** Returning a copy of a plan of 100,000 shipments took 1,920 MiB, against 50 outside a section. And 80,000 ranges of an ordered map in one section took 786 MiB.

**Cause.** The record of each written page, 9.7 KB, came from the program's own heap. So the program's next block lay behind it, on a new page, which needed a new record. And each range kept its buffers until the try ended.

**Fix.** Records come in slabs that double up to 128 of them, so a small section takes no more than before. A try has one buffer for all its listings.

The peak memory of the process, in one run each:

| shipments | copy in a section | outside | index in a section | outside |
|---|---|---|---|---|
| 100,000 | 121 MiB | 51 | 86 | 44 |
| 1,000,000 | 992 MiB | 381 | 684 | 304 |

**Test.** `a_sections_memory_goes_with_what_it_keeps`, in [surroundings.cpp](../../crates/ffi/tests/programs/cpp/containers/surroundings.cpp).
