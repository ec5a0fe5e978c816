---
status: fixed
---
# read-only-copy-moves: one object had two addresses (fixed), and read-only-whole-apart (fixed)

**Fixed in 0.4.0,** where [a `Ptr` no longer guesses](../decisions/ptr-guesses-nothing.md) its section or its object's extent. The test is `a_part_lies_within_its_whole_whichever_comes_first` in `plain_ptr.cpp`. What follows tells of 0.3.0.

**Found by.** A model testing the C++ clients of 0.2.0.

**How it showed.** In a read-only section, 12 of 1,000 loops from `p->begin()` to `p->end()` missed their end.

**Cause.** An object that crosses pages is copied apart. Once a neighbour had brought in the whole page, `->` preferred that copy.

**Fix.** `read_only_copies.hpp` notes where each byte was lent first, and that place wins for the whole try.

**Cost.** On a page that the try has met, a read-only `->` takes 4.1 to 6.2 ns, where 0.2.0 took 3.3 to 3.6 (three runs in turn, on a busy machine). A first version, which set a bit for each byte, took 7.7 to 7.9. In a scan of 100,000 objects the difference is within the noise. Each page's copy takes 1 KiB more.

**Test.** `cpp::an_arrow_reaches_all_of_its_object_at_one_address`.

## read-only-whole-apart

If a part comes first, and then a whole that crosses pages, each keeps its address but the whole does not lie around the part. Nor may it lie around a part that ends in a flexible array or one of one, or whose derived classes add over 512 bytes. The values are right; only a comparison of `&part->x` with `&whole->part.x` is wrong.

| tried | result |
|---|---|
| Keep the copies in a mirror, as writing sections do | Built. A cached section that visits ten pages took 140 to 151 µs of CPU instead of 17 to 20, and a scan 67 to 70 ns for each object instead of 26 to 29. Each page takes a system call under a lock that all threads share. Not kept. |
| Keep such a mirror from one section to the next, with up to 1,024 pages open | Built as a prototype, which passes the test. Ten pages that it had open took 14 to 17 µs of CPU instead of 22, and ten of 4,000 cached ones 114 to 123 instead of 32 to 34 (three runs in turn, on a crowded machine). Not kept, for what follows from its design: read-only programs would get [the handler](arrow-installs-handler.md), idle threads would hold the addresses and mappings [that writers need](ptr-whole-refused.md), and a stray read would find an earlier snapshot's values. |
| Give each page's copy wide margins | Reasoned. Two parts on two pages still lie apart. A `borrow` may later span any two objects, so only a mirror has room for every case. |
| Refuse the whole | Reasoned. It fails `p->x` followed by `p.borrow(n)`, in programs that compare no addresses. |
| Run again with a mirror | That gave writing sections [a crash and an endless loop](ptr-part-retry.md). |

**Test.** `cpp::a_read_only_whole_across_pages_lies_around_its_part`, expected to fail.
