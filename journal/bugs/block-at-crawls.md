---
status: fixed
---
# block-at-crawls: a round trip for each run of a large block

**Found by.** A model, in its check of the library at its documented bounds, at release 0.4.0.

**How it showed.** `hf_block_at` on the last byte of a block of 1.4 GiB on 48 homes took 29,653 round trips, and ended as `HF_UNAVAILABLE` after 10 s.

**Cause.** It stepped back one mark at a time, and each end of a block has up to 64 marks for every home.

**The fix.** Each read takes twice as many marks as the last. Reading every home's marks at once would be quicker still, but a block of two runs would then need all the homes.

**Test.** `a_large_block_is_found_from_its_last_byte_in_few_round_trips`.

**Cost.** It may read marks up to the block's length before its start.
