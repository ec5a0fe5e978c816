# alloc-waits-behind-doubt: one allocation in doubt stops the large ones

**Open.** No fix has been tried yet.

**How it shows.** Two threads allocate blocks of 128 KiB while a home loses its majority. From then on no program can allocate such a block, though it [fits between that home's runs](bug-others-wait-for-a-lost-home.md).
Each gets `HF_UNAVAILABLE`, which names a healthy home. Small blocks go on, nothing is lost, and it ends when the home is back.

**Found by.** A tester of the nodes, on real processes.

**Cause, by reading.** A try with a share at the lost home stays prepared at the others, and keeps its locks. One is its district's turnstile, at which the next search queues.
Skipping the turnstile may not be enough: a search does not see the prepared block, so it offers the same place, whose books are locked too. It would have to move on to another district when a read is not answered in time.

**Test.** `faults::a_block_that_fits_goes_round_an_allocation_in_doubt`, which is expected to fail.
