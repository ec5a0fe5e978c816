---
status: fixed
---
# unchecked-between-steps

**How it showed.** In a unit test. A bit that flipped in a wide try's remaining ops, after its first step, was written to the page. A leader would have answered with it.

**Found by.** A second reader of the fix for wide-try-stalls-node, in a unit test.

**Cause.** The first step checked the try's checksum and dropped it, since to sum the rest at each step would take too long.

**Fix.** The first step replaces it by one sum for each 16 KiB. Each step checks the blocks that it takes from, and the decision and a checkpoint check all that are left.

**Test.** `salvage::tests::nor_is_one_that_has_changed_between_steps`, which failed before.

**Cost.** A wide try's ops are summed about twice more on each replica.
