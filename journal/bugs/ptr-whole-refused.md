---
status: fixed
---
# ptr-whole-refused: a whole that cannot share memory with its part

**Fixed in 0.4.0,** where [a `Ptr` no longer guesses](../decisions/ptr-guesses-nothing.md) its section or its object's extent. The test is `a_part_lies_within_its_whole_whichever_comes_first` in `plain_ptr.cpp`. What follows tells of 0.3.0.

**Fixed for objects of ordinary size. Open for the rest.**

**Found by.** Reading [the fix](ptr-part-retry.md) that left it.

**How it showed.** A writing try followed a `Ptr` to a part of an object, and then one to a whole that crosses a page's end. The second `->` threw `Invalid` if the try had no mirror of the whole space.
That took `ulimit -v` or `-d`, or five such sections at once in a space of 16 TiB.

**Cause.** The program may have a reference into the part's copy, so that cannot move. The whole needs the addresses around it, and with the right alignment.

**Fix.** A try that cannot reserve the whole space reserves 1 GiB on either side of each place that it visits (`mirror.hpp`). Under `ulimit -v` that is a thousandth of the limit, and at least 1 MiB. `ulimit -d` [no longer counts a mirror](open-mirror-counts-as-memory.md).
A type that reaches beyond its size reserves its whole block, since neighbours then overlap. A tester found a scan of 2.4 MB of such objects refused (long-scan-refused).

**Cost.** Such a try makes seven more system calls for each place.

**What stays.** The second `->` still throws `Invalid`, and nothing is saved, in these cases:

- With no mirror of the whole space, the whole reaches beyond that margin, or the try has visited over 256 such places.
- The address of one of the two is not aligned for its type. `alloc<T>()` gives no such address, unless `T` is aligned to more than a page. `hf_alloc` and former releases may, if it is aligned to more than 16 bytes.
  A misaligned part, as of a packed struct, is refused after its whole too.

**Tried.** A second copy for the whole gave [a wrong answer](ptr-part-reads-stale.md). Giving the try up gave [a crash and an endless loop](ptr-part-retry.md). Reserving each block exactly would make every `->` read the heap's metadata, and conflict with its neighbours' allocations.

**Test.** `cpp::with_few_addresses_a_whole_across_pages_follows_its_part`. The rest: `with_few_addresses_a_long_array_follows_its_element`, expected to fail.
