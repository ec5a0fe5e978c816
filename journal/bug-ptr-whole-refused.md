# ptr-whole-refused: a whole that cannot share memory with its part

**Open.**

**How it shows.** A writing try follows a `Ptr` to a part of an object, and then one to the whole. The second `->` throws `Invalid`, and nothing is saved. It takes one of these:

- The whole crosses a page's end, and the try has no mirror. Mirrors get a quarter of `ulimit -v` or `ulimit -d`, and 64 TiB at most. That is 32 sections at one time in the largest space, and 8,192 in one of 8 GiB.
- The address of one of the two is not aligned for its type. `alloc<T>()` gives no such address, unless `T` is aligned to more than a page. `hf_alloc` and former releases may, if it is aligned to more than 16 bytes.
  A misaligned part, as of a packed struct, is refused after its whole too.

**Found by.** Reading [the fix](bug-ptr-part-retry.md) that left it.

**Cause.** The program may have a reference into the part's copy, so that cannot move. The whole needs the addresses around it, and with the right alignment.

**Tried.** A second copy for the whole gave [a wrong answer](bug-ptr-part-reads-stale.md). Giving the try up gave [a crash and an endless loop](bug-ptr-part-retry.md).

**Test.** `with_few_addresses_a_whole_across_pages_follows_its_part`, which is expected to fail. The case `a_whole_that_is_not_aligned_cannot_follow_its_part` checks that the other refusal saves nothing.
