---
status: fixed
---
# echo-of-another-clock: a large try's prepare was accepted after its fence

**How it showed.** A large try was on its way to a home when a late challenge came from the home's former leader, whose clock was 2 s ahead of the new one's. The program sent its echoes and died.
One reached the new leader after the fence, of which that had not heard, and the prepare was accepted. In the test the challenge is made up, not delayed.

**Found by.** A second reader of [late-fenced-write](late-fenced-write.md), in the simulator.

**Cause.** A large try keeps each home's latest reading until all its shares have arrived. It did not keep whose clock that was of, and echoed it to whoever led by then. Machines that have started together have nearly the same uptime, so the reading passed for a young one.

**Fix.** It keeps the node with the reading, takes later readings only from that node, and echoes to that node.

**Test.** `fences::a_reading_of_one_leaders_clock_lets_no_prepare_in_at_the_next`.

**Cost.** None.
