# short-wait-misses-change: a brief wait said "unchanged" of a word that had changed

**How it showed.** `wait_for_change` with a timeout of zero returned false, although another program's write had returned before it.

**Found by.** A model testing the library.

**Cause.** The timeout passed before any home had answered, and silence counted as no change.

**Fix.** A wait that is shorter than the failover time first confirms the reads at a new stamp. It gives silent homes a second for that.

**Test.** `the_shortest_wait_sees_a_change_that_was_made_before_it`.

**Cost.** Such a wait takes at least two round trips.
