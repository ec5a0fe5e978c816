---
status: fixed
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

**Fix of its onset.** In a loss's first half second most quiet links have lost nothing yet. So the peers of the busiest node held their links to it to 4%, and it limped by their word. [Another seed showed that](../runs/checks-0.4-health.md).
Now one other peer's losses are enough for the higher bar. Onsets of 5 or 8% everywhere moved homes in 23 of 900 runs before, and in 1 of 1,200 after. A rule that counts packets cannot get to none.
A node that alone loses 5, 10 or 20% hands over within 2 s as often as before: in 32, 40 and 40 of 40 runs. While a second link loses a packet now and then, one that loses under 12% keeps its homes.

**Tests.** `grey::a_slight_loss_that_all_suffer_causes_no_election`, `nor_does_one_that_is_near_the_threshold` and `nor_does_its_onset`.
