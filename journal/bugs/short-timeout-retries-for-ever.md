---
status: fixed
---
# short-timeout-retries-for-ever: a section with a very short timeout never ended

**How it showed.** At `4a5d605a`, seeds 80107155 and 80107527 of `--wide`, and 80701378 and 80707385 of `--wide --calls`, stayed stuck after all had healed. In the two that we traced, a caller with a timeout of about 15 ms ran its section again and again.

**Found by.** A sweep of the simulator.

**Cause.** It came with the fix for [stale-null](stale-null.md), by which a first read waits for a stamp. A read that runs out of time after its call has spent half of the timeout counts as a conflict, since slow sections may have taken that time. Now the stamp alone could take it, in every try.

**Fix.** Only a try that has been queued behind older sections is excused in that way. Any other ends with `HF_UNAVAILABLE`.

At first only a try's first fetch was left unexcused. But a read of over 4,096 pages takes several fetches, and if its timeout was too short for them all, it too ran for ever.

**Test.** `timeouts::a_section_whose_timeout_is_too_short_for_its_stamp_and_its_first_read_ends` and `so_does_one_that_fetches_more_than_once`.

**Cost.** A read of several fetches whose timeout goes on waiting for locks gets `HF_UNAVAILABLE`, as one of a single fetch does.
