---
status: fixed
---
# A large block could leave a hole of nearly its own size

**How we knew.** A test of `status` fills a space with 512 equal blocks, and failed now and then. We blamed a timeout. Once it printed its count, 6 runs of 20 on busy cores failed, with 508 to 511 blocks.

**The cause.** A commit returns before every home has applied it, and a peek does not wait. So the next search could see the last run of the previous block as free. The exact read refused that place,
and the search went on from the end of the refused block, past nearly a whole free one. No answer was wrong, but the space was wasted for blocks of that size.

**The fix.** The exact read has waited for that commit, so the allocator peeks again from the same place. It skips ahead only if it gets the same answer.
`a_peek_that_sees_half_of_the_last_block_leaves_no_hole` stages it.
The test of `status` had expected 49% after freeing every other block, which held only when a block was lost. It now demands all 512, and 50%.
