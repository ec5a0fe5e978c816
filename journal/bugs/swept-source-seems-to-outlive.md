---
status: fixed
---
# swept-source-seems-to-outlive: a section got `Invalid` in place of its own exception

**Found by.** A model testing the C++ clients. The fix of [exception-drops-moved-data](exception-drops-moved-data.md) had made it, so release 0.2.0 does not have it.

**How it showed.** A plain section moved words from a vector of its own into the space, used over 4 MiB of scratch memory, and threw. It was refused, as if that vector had outlived it.

**Cause.** The undo log releases the blocks that a try has allocated and freed, every 4 MiB or so, and forgets them. The record of moves still named such a block: `Moves::forget_freed` was never called.
Its address was then taken for one in a caller's frame, or in whichever block had got it next.

**Fix.** It is called before each sweep, beside those for strays and owners.

**Cost.** A sweep also walks the record of moves.

**Test.** `containers::inner_sections_and_exceptions_keep_each_block_with_one_owner`, in its case `a_source_whose_memory_was_released_has_not_outlived_its_section`.
