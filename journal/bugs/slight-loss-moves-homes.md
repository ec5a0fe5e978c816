---
status: open
kind: slow
summary: When all links begin to lose a few percent of their packets, a busy node may take that for its own fault, and hand over its homes once.
workaround: Mend the network.
tests: [`nor_does_its_onset`](../../testing/sim/tests/suite/grey.rs)
---
# slight-loss-moves-homes: a slight loss everywhere causes needless elections

**How it shows.** Every link loses 2% of its packets, and homes keep changing leaders: 10 elections in a simulated minute, in three groups. Each takes a few milliseconds.

**Found by.** A reader of [the rule that notices lost packets](../decisions/lost-packets.md#noticing), in the simulator.

**Cause.** A node judges its links by their last few samples. Near the threshold, chance now and then makes one node look lossy while its followers look sound.

On a quiet link a single lost packet made a bad sample, so even 1% passed for the threshold of 4%.

**Fix.** A link counts towards a verdict only once it has lost three packets more than 4% would. Suspicion, which keeps a node from taking over, is as quick as before.
These are elections in a minute, summed over three set-ups, and the slowest of eight hand-overs from a leader that alone loses packets:

| packets beyond 4% | 1% everywhere | 2% | 3% | 4% | 5% | a leader at 20% | at 10% | at 5% |
|---|---|---|---|---|---|---|---|---|
| 0, as before | 33 | 20 | 9 | 9 | 7 | 0.75 s | 0.65 s | 0.85 s |
| 2 | 0 | 15 | 10 | 4 | 7 | 0.75 s | 0.65 s | 0.85 s |
| **3** | 0 | 2 | 9 | 3 | 2 | 0.75 s | 0.65 s | 1.95 s |
| 4 | 0 | 0 | 7 | 3 | 2 | 0.75 s | 0.85 s | 2.2 s |

That left up to five elections in a minute near the threshold.

**Fix of most of the rest.** Where most of a node's other peers have lost packets within 5 s, a link must lose six packets more than 12% would. A machine that alone loses packets is still held to 4%, by itself or by its peers.

**Why it is open.** In a loss's first half second the quiet links have lost nothing yet. The peers of the busiest node therefore hold their links to it to 4%, and it limps by their word. [Another seed showed that](../runs/checks-0.4-health.md).

**Tests.** `grey::a_slight_loss_that_all_suffer_causes_no_election` and `nor_does_one_that_is_near_the_threshold`, which passes under most seeds. `nor_does_its_onset` tries 40, and may fail.
