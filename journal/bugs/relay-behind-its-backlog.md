---
status: fixed
---
# relay-behind-its-backlog: a cell went on asking a narrow relay for stamps

**How it showed.** Seed 1013 of `--limps --regime one-at-a-time` had a reader of 2.1 s. The narrow node had lost the root and its home after 0.8 s, but programs got no stamp for another 1.3 s.

**Found by.** A sweep of the simulator.

**Cause.** It was also the cell's relay. It knew after half a second that it limped, but that word waited in its own backlog, and its older offers to relay kept arriving.

**Fix.** A node that finds a neighbour's trips gravely slow takes its offers as shunned, whatever they say. That helps where the two probe each other, as those do that share a group. Others still wait for the word.

**Test.** `limping::a_relay_whose_word_waits_in_its_own_backlog_is_gone_round`: 1.6 s before, and 0.6 s now.

**Cost.** If only the link between the two is slow, a cell may have two relays for a while.
