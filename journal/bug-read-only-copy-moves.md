# read-only-copy-moves: one object had two addresses (fixed), and read-only-whole-apart (open)

**Found by.** A model testing the C++ clients of 0.2.0.

**How it showed.** In a read-only section, 12 of 1,000 loops from `p->begin()` to `p->end()` missed their end.

**Cause.** An object that crosses pages is copied apart. Once a neighbour had brought in the whole page, `->` preferred that copy.

**Fix.** `read_only_copies.hpp` notes where each byte was lent first, and that place wins for the whole try.

**Cost.** A read-only `->` takes 12.5 ns instead of 6.5 on a page that the try has met, and 39 instead of 30 in a scan of 100,000 objects (one run, on a busy machine).

**Test.** `cpp::an_arrow_reaches_all_of_its_object_at_one_address`.

## read-only-whole-apart

If a part comes first, and then a whole that crosses pages, each keeps its address but the whole does not lie around the part. Nor may it lie around a part that ends in a flexible array or one of one, or whose derived classes add over 512 bytes. The values are right; only a comparison of `&part->x` with `&whole->part.x` is wrong.
A mirror of the space, as writing sections have, would cure it. An earlier attempt at these fixes made a read-only `->` cost 5 to 16 times the CPU, and a mirror has such a price: system calls for each section, and a fault for each page.

**Test.** `cpp::a_read_only_whole_across_pages_lies_around_its_part`, expected to fail.
