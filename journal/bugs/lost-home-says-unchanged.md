---
status: fixed
---
# lost-home-says-unchanged: a wait said "unchanged" of a word whose home it could not reach

**Found by.** A model reading the fix of [short-wait-misses-change](short-wait-misses-change.md).

**How it showed.** A try reads a word, another program's write to it returns, and all nodes are paused. `wait_for_change` with a timeout of 0.5 s returned false.

**Cause.** The look that ends a wait left out the homes that were lost, even if that was all of them. And if the root gave no stamp within a second, it asked the homes about the last time that it had seen.
That time may be from before the write, since a root that one program cannot reach may serve others.

**Fix.** A wait says "unchanged" only once the root has given a new stamp and every home has confirmed its lines at that. While one is silent, the wait goes on watching at the others, so [their changes still wake it](wait-blind-at-answered-home.md).
After the timeout, but at least 5 s, it fails as `Unavailable`. Every language's waits, and `pop_wait`, go through this one function.
A plain section's `restart_on_change` waited 10 s at a time, and would now have thrown in a long outage. It waits in one piece.

**Tests.** `a_wait_that_hears_from_no_home_does_not_say_unchanged`. In the simulator, `a_wait_says_unchanged_only_on_the_word_of_the_root_and_all_its_homes` and `a_short_wait_outlasts_a_homes_silence_and_then_tells_the_truth`.

**Cost.** In an outage a short wait lasts until the home is back, or fails after the timeout, as a read does. A loop of short waits used to poll through it.
