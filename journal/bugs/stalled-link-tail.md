---
status: open
kind: slow
summary: With cells, a section now and then takes over 100 ms to go round a busy link that has stalled, and rarely as long as a stall of 300 ms.
workaround: Nothing is needed.
tests: [`nor_does_one_under_a_slightly_different_load`](../../testing/sim/tests/suite/scale.rs)
---
# stalled-link-tail: a section can take over 100 ms to go round a stalled link (open)

**Found by** `a_busy_link_that_stalls_holds_up_nobody_for_long`, in the simulator, after changes elsewhere had shifted its run.

**How it shows.** With cells, one busy link is cut for 300 ms. In 47 of 48 such cuts, on eight seeds, the slowest section took 59 to 90 ms. In one it took 107, where the test allows 100.

**Cause.** Both ends had given the link up 21 ms after the cut, and the slow section began 40 ms after that. It needed three tries. The first lost a line to a rival after 18 ms.
The second read for 23 ms and committed for 43, and was refused with no line to blame. The third took 20 ms. It was the only section of the six cuts that took over 75 ms.
We have not found why the second try was slow and refused, and no fix was tried.

**Test.** The run of that test has shifted again, so it passes and demands its 100 ms as before. That is luck, and no fix. `nor_does_one_under_a_slightly_different_load` may miss the 100 ms, and must keep 150.
Each of the two failed under one of five other seeds, with sections of 239 and 294 ms, which is nearly the whole stall. Both were at the link within a cell. Those runs were not traced.
