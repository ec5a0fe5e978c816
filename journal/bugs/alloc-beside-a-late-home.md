---
status: fixed
---
# alloc-beside-a-late-home: an allocation waits for a lost home that it could have gone round

**How it showed.** `faults::blocks_of_a_few_runs_go_round_a_lost_home` and `faults::a_block_that_fits_goes_round_an_allocation_in_doubt` failed together, in one run of ten at a load average of near 400.
Allocations that fit between the lost home's runs ended in `HF_UNAVAILABLE`.

**Found by.** Repeated runs of the tests on real processes, beside other load.

**Cause.** The search for a gap [goes round](others-wait-for-a-lost-home.md) every home that the program has found silent. If a second home is silent just then, too few runs in a row may be left.
The allocation then asks all homes, since only they together can say that the space is full, and waits for the lost one. It does not search again when the second home is back.

That was staged on real processes, with four homes: one killed, and another paused and resumed a second into the allocation. It ended after 10 s and named the killed home, and the next one took 10 ms.
The two failed tests left no trace of which homes their programs took for silent. So this cause fits them, but is not shown for them.

**Fix.** While two or more homes are silent, the exact search waits for them briefly, again and again, and searches anew whenever one has answered.

**Test.** The heap's `doubt::a_block_goes_round_a_lost_home_although_another_is_late`, on plain memory.

**Cost.** None known.
