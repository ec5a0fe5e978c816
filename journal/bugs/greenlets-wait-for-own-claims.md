---
status: fixed
---
# greenlets-wait-for-own-claims: a thread's greenlets waited for each other (fixed)

**Found by.** A model testing the Python package. Release 0.2.0 refused the second greenlet's section.

**How it showed.** Eight greenlets that each read a counter, yielded and wrote it took 44 s. Other programs waited for that line for 5 s at a time.

**Cause.** A retry claims its lines. The next greenlet waited for that claim and blocked the thread, so the claim could only lapse. Blocking sections avoid this (`siblings.rs`), but Python used async ones, and blocked on them itself.

**Fix.** Python's tries hold a blocking section.

**Cost.** Each step of a writing section looks at its thread's other retries. It was not timed. And [one greenlet can now starve another](greenlet-starves.md).

**Test.** `test_greenlets_do_not_wait_for_each_others_claims`.
