---
status: fixed
---
# second-round-keeps-locks: a silent executor's locks lasted for over 2 s where commits were slow

**How it showed.** It was found by reading [the fix for batched-doubt](batched-doubt.md), and staged. Flushes take 0.2 s, and an executor stops between the two rounds of a batch. The home that had voted first began to settle only after 2.17 s.

**Found by.** A reader of the fix for batched-doubt, who staged it in the simulator.

**Cause.** Slow commits earn a try up to a second more before it is settled, and a home grants no more of that than other programs ask for. A try with a second round asked for that time twice, and the home rationed only the first part.

**Fix.** A second round gets its 150 ms and no more. What slow commits earn is already six times their length.

**Test.** `calls::last_votes::a_second_round_does_not_keep_a_silent_executors_locks_beyond_the_bound`.

**Cost.** Where one round of votes takes over about 0.8 s, a batch of two rounds may be settled too early, and must run again.
