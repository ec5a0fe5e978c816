---
status: fixed
---
# load-loses-to-stale-hint: a load that used an ordered map could retry for ever

**How it showed.** `long_keys_agree_with_a_model` hung in one run of about ten on crowded cores. `holdfast conflicts` showed 1,189 losses of one load, all at one line of its own record.

**Found by.** Repeating the tests on real processes. No release had the bug.

**Cause.** Another process had freed a leaf, and this one's hint still led there. The load read that line, and then put its record or an arena on it, in a section beside it. So it lost to itself.
An ordinary section renews a hint that has led it astray. A load keeps none, so each try did the same.

**Fix.** A load drops a hint that differs from the node as it finds it.

**Test.** `a_load_does_not_keep_losing_to_itself_over_stale_hints`, which failed in every run before.

**Cost.** The next ordinary section fetches that node again.
