---
status: fixed
---
# load-loses-to-own-arena: a load that looked up an address in no block retried for ever

**How it showed.** A load asked `hf_block_at` about a freed address, and then allocated. With no rival it lost 300 tries in 4 s.

**Found by.** A model, in its check of the library and its client at release 0.4.0.

**Cause.** When its peeks found no block, the load read the heap's marks in earnest. Its own reservation then changed them.

**Fix.** A load never reads the marks. A section beside it finds the block, and the load reads that block's first entry. If there is none, the look-up is `Invalid`, as the guide says: only the marks could show that it stays so.
Asking in a load whether a destroyed collection of 0.3.0 or earlier is live gets the same refusal.

**Test.** `a_load_finds_an_older_block_from_within_and_is_refused_where_there_is_none`, in [loads.rs](../../crates/holdfast/tests/sections/loads.rs).

**Cost.** A load that asked about a free address, and whose arenas lay far from it, used to get an answer.
