---
status: fixed
---
# crossed-turns: two first tries wait for each other until a turn lapses

**How it showed.** In a simulated mix of calls and sections on a few lines, with no fault, everything stood still for some 250 ms, about once in two seconds. Every answer was right. Calls that waited behind it counted as stuck, as in [fetch-younger-than-its-call](fetch-younger-than-its-call.md).

**Found by.** Not recorded. It showed in the simulator.

**Cause.** A turn that has come holds up older first tries too. That makes no circle as long as a section that waits behind an older one is queued, and gives up its turns. But the home looked at that only when it tried the read, and it tries only the reads at the front. So a read was not queued if the older section came after it, or if the line was locked when it came.

**Fix.** At each tick the home looks again at the reads that wait and are not queued.

**Test.** `fairness::two_first_tries_do_not_wait_for_each_other`. It fails without the fix.

**Cost.** One more pass over the waiting reads at each tick. Such a circle still lasts until that tick. No format changes.

At first that pass looked for the place of each read behind a lock in doubt too, which took a pass over the page's queue for each. With 4,000 such reads on each of two lines of a page, a simulated second took 2.2 s to run, in place of 0.44 s.
Those reads can get no news, and are now passed over: 0.53 s. The simulator counts no processor time, so `fairness::ticks_do_not_search_for_the_places_of_reads_behind_a_lock_in_doubt` counts those passes: 880 in a second for 400 reads, and 16,880 without this.
