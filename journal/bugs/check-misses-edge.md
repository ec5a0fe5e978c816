---
status: fixed
---
# check-misses-edge: the checking mode passed a write across a block's end (fixed)

**Found by.** A model testing the library of 0.2.0.

**How it showed.** A write across the end of another process's block of 1 MiB was committed.

**Cause.** Each run of 64 KiB was judged alone. The next one was empty, and so passed for memory that is placed by hand.

**Fix.** A write that goes on from a live block makes the next run the heap's too.

**Cost.** None.

**Test.** `checks::a_write_from_anothers_block_into_an_empty_run_is_refused`.
