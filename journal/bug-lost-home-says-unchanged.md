# lost-home-says-unchanged: a wait says "unchanged" of a word whose home it cannot reach

**Open. Found by** a model reading the fix of [short-wait-misses-change](bug-short-wait-misses-change.md).

**How it shows.** A try reads a word, another program's write to it returns, and all nodes are paused. `wait_for_change` with a timeout of 0.5 s returns false, up to 2 s late.

**Cause.** The look that ends a wait gives the root a second and the homes another. Then it leaves out the homes that are lost, even if that is all of them. The change wakes a later wait, once its home is back.

**No fix was tried yet.** Lost homes are left out so that a try which polls [goes on hearing from the others](bug-wait-blind-at-answered-home.md). The true answer is `Unavailable`, which today ends the try.

**Test.** `a_wait_that_hears_from_no_home_does_not_say_unchanged`, expected to fail.
