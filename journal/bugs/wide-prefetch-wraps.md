---
status: fixed
---
# wide-prefetch-wraps: after a prefetch of 4 GiB, a section read another address's bytes

**How it showed.** One `hf_prefetch` named 33.7 million ranges of two bytes. The section then read a 1 where the byte was 2, and committed it.

**Found by.** A model, which read every cast in the library and the client.

**Cause.** A prefetch stops at 128 MiB, but it counted the ranges' own lengths, and fetched whole lines for each. The read set kept a piece's place in 32 bits.

**Fix.** A prefetch counts the lines that it fetches, and places are whole words. A read-only try counts whole pages, since it pins those. If they would pass the bound, it fetches only the lines.

**Test.** `a_prefetch_fetches_a_bounded_amount_however_short_its_ranges_are`, in [bytes.rs](../../crates/holdfast/tests/sections/bytes.rs).

**Cost.** Eight more bytes for each piece of a read set.
