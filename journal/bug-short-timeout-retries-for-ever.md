# short-timeout-retries-for-ever: a section with a very short timeout never ended

**How it showed.** At `4a5d605a`, seeds 80107155 and 80107527 of `--wide`, and 80701378 and 80707385 of `--wide --calls`, stayed stuck after all had healed. In the two that we traced, a caller with a timeout of about 15 ms ran its section again and again.

**Cause.** It came with the fix for [stale-null](bug-stale-null.md), by which a first read waits for a stamp. A read that runs out of time after its call has spent half of the timeout counts as a conflict, since slow sections may have taken that time. Now the stamp alone could take it, in every try.

**Fix.** A try's first fetch is never excused in that way. It ends with `HF_UNAVAILABLE`, as it did before.

**Test.** `timeouts::a_section_whose_timeout_is_too_short_for_its_stamp_and_its_first_read_ends`.

**Cost.** None.
