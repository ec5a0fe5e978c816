---
status: open
kind: slow
summary: In a cluster of two, sections on a busy line take over 2 s while one node loses a fifth of its packets.
workaround: Use three nodes, or mend the link.
tests: [`a_pair_keeps_the_bound_while_one_node_loses_a_fifth_of_its_packets`](../../testing/sim/tests/suite/restaged.rs)
---
# loss-has-no-way-round: lost packets between the only two nodes cost over 2 s (open)

**Found by.** A model staging what [the test for grey failures does not catch](../decisions/grey-failures.md#what-it-does-not-catch).

**How it shows.** In the simulator, one node of two loses a fifth of its packets. Among eight threads on two busy lines, a section soon takes 2.6 s. At a tenth the slowest took 1.8 s, and at a twentieth 1.2 s.

**Cause.** Every commit needs both nodes, so it waits for each lost packet whichever of them leads. On a busy line those waits add up.

**Why it is open.** No hand-over can help. No other fix was tried.

**Test.** `restaged::a_pair_keeps_the_bound_while_one_node_loses_a_fifth_of_its_packets` is expected to fail.
