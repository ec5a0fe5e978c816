---
status: fixed
---
# hung-node-makes-program-limp: a sound program yielded for 5 s after a node hung

**How it showed.** In the simulator a home's leader hung just as a program sent it 60 KiB in pieces, with a read behind them. The home had a new leader within half a second. Yet the program said that it limped for 5.1 s,
and its sections on a busy line at another home took 5.2 s.

**Found by.** A second reader of the fix for fenced-by-own-write, in the simulator.

**Cause.** It came with the fix for [fenced-by-own-write](fenced-by-own-write.md). The time that a small section waits behind the program's bulk counts as the delay of its link. A node that hangs sends no receipts and closes no connection,
so the read stayed in the backlog until that was dropped, long after another node had answered it.

**Fix.** Only the wait until the node's last receipt counts, and none once the node has been silent for half a second. The same sections now take 0.7 s at most.

**Test.** `but_not_if_they_wait_for_a_node_that_hangs` in the simulator's `starved.rs`.

**Cost.** None.
