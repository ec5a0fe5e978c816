---
status: fixed
---
# outage-retry-claims-again: a retry at a lost home that lost one conflict on its way blocked a healthy line

**How it showed.** A home was lost. 32 threads each counted up a cursor at a healthy home, worked for 20 ms, counted up the slot that the cursor named, and read a word at the lost home. They only ever called `hf_retry`.
Another program needed only the cursor and the slots. Its slowest section took 5.0, 10.3 and 10.6 s in three runs. Nothing was lost or wrong.

**Found by.** A model that tested the clients, on real processes.

**Cause.** The fix for [retries-at-lost-home-block-line](retries-at-lost-home-block-line.md) covered only the one try after `HF_UNAVAILABLE`. That try has no claims, so on a busy line it lost before it came to the lost home.
The next knew nothing of the outage. It claimed the cursor, and held it for 0.3 s at the lost home, or for its whole bound once it was starved. Each thread did so in turn.

**Fix.** A section remembers the home at which it ran out of time, for as long as each retry finds that out of reach. Meanwhile its tries stand aside as soon as they read from, or commit at, any home that is out of reach.
The fix for [first tries](retries-at-lost-home-block-line.md#first-tries) does much the same, but spares starved sections, which these all are after a minute.
To claim nothing for the whole outage would have been simpler. But a section that no longer needs that home would then lose a busy line until the home was back.

**Test.** `starved::so_do_those_that_lose_a_conflict_on_their_way_to_it`, in the simulator's suite, for reads and for writes at the lost home. The fix for first tries passes that too, but not `so_does_one_that_has_retried_until_it_is_starved`. `a_section_that_no_longer_needs_the_lost_home_gets_its_busy_line` guards against the simpler fix.
On real processes the other program's slowest section now took 0.43 s, in one run.

**Cost.** Such a try still holds the line while its body runs, once for each timeout, as it would with no fault. One that is under way when the home returns may lose once more. No format changed.
