---
status: fixed
---
# alloc-waits-behind-doubt: one allocation in doubt stopped the large ones

**How it showed.** Two threads allocate blocks of 128 KiB while a home loses its majority. From then on no program can allocate such a block, though it [fits between that home's runs](others-wait-for-a-lost-home.md).
Each gets `HF_UNAVAILABLE`, which names a healthy home. Small blocks go on, nothing is lost, and it ends when the home is back.

**Found by.** A model that tested the nodes, on real processes.

**Cause.** A try with a share at the lost home stays prepared at the others, and keeps its locks. One is its district's turnstile, at which the next search queues.
Another is the line with that district's marks, which a free locks too. A search does not see the prepared block, so it offered the same district each time.

**Fix.** An allocation waits three failovers' time for the turnstile, and as long for the books. If either has not come and some home is lost, it looks for a gap in the next district.
The process begins its searches there until all homes answer. This only chooses where: taking a place reads and validates the same books as ever.
If there is no room further on, it waits as before, since the place in doubt may yet be free. A district is 4 MiB for each home.

**What is left.** A block in doubt of 16 MiB for each home, or more, [can still stop others](huge-block-in-doubt.md).

**Test.** `faults::a_block_that_fits_goes_round_an_allocation_in_doubt`, with an allocation in doubt and with a free.

**Cost.** In an outage, each process waits 0.6 s for each district in doubt, once, and its large blocks leave the gaps below unused. With no home lost, an allocation that has queued for 0.6 s peeks at all homes and asks again.
One that had already waited that long when the home was lost still runs out of time, and the next goes round.
