---
status: fixed
---
# large-map-stays: a collection of over 480 MiB could not be destroyed

**How it showed.** A load built an ordered map of 553 MiB, and its `destroy` was `Invalid`: "the section writes too much".

**Found by.** A model, in its check of the library and its client at release 0.4.0.

**Cause.** Each free clears two bytes of the heap's entries for every 16, and those zeros count toward the 60 MiB of a try.

**Fix.** Where `destroy` leaves a page of entries empty, it drops that page, which takes a few bytes. It also drops the pages of the small blocks there, since the homes no longer see those freed.
That does not help a collection whose blocks lie among others: [scattered-map-stays](scattered-map-stays.md).

**Tests.** [`large-map-stays`](../../testing/cases/cases/large-map-stays.py), and `a_large_collection_leaves_no_page_and_spares_the_blocks_amid_it` in [freeing.rs](../../crates/holdfast/tests/sections/freeing.rs).

**Cost.** A `destroy` of 512 blocks or more also reads the entries around them, where it frees over half of 32 KiB.
