# short-wait-misses-change: a brief wait said "unchanged" of a word that had changed

**How it showed.** `wait_for_change` with a timeout of zero returned false, although another program's write had returned before it.

**Found by.** A model testing the library.

**Cause.** The timeout passed before any home had answered, and silence counted as no change.

**Fix.** A try's first wait, if it is shorter than the failover time, confirms the reads at a new stamp. It gives silent homes a second for that.

**What is left.** A later short wait, or one on over 1,024 pages, may leave the change to the next. Confirming before each was tried. It flooded a narrow link, and beside a lost home it kept a polling try from hearing of a change.

**Tests.** `the_shortest_wait_sees_a_change_that_was_made_before_it`; `so_does_a_trys_second_one`, which is expected to fail.

**Cost.** Such a wait takes at least two round trips.
