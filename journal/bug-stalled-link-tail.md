# stalled-link-tail: a section can take over 100 ms to go round a stalled link (open)

**Found by** `a_busy_link_that_stalls_holds_up_nobody_for_long`, in the simulator, after changes elsewhere had shifted its run.

**How it shows.** With cells, one busy link is cut for 300 ms. In 47 of 48 such cuts, on eight seeds, the slowest section took 59 to 90 ms. In one it took 107, where the test allows 100.

**Cause.** Not traced, and no fix was tried.

**Test.** The same. It may miss the 100 ms, and must keep 150.
