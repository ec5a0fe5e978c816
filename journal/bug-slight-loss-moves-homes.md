# slight-loss-moves-homes: a loss of 2% everywhere causes needless elections (open)

**How it shows.** Every link loses 2% of its packets, and homes keep changing leaders: 10 elections in a simulated minute, in three groups. Each takes a few milliseconds.

**Found by.** A reader of [the rule that notices lost packets](lost-packets.md#noticing), in the simulator.

**Cause.** A node judges its links by their last few samples. Near the threshold, chance now and then makes one node look lossy while its followers look sound.

**Why it is open.** The former rule had a longer memory and no such elections, but noticed a real loss too late for the bound of 2 s. Shunning a node that has had two spells cut them to a quarter.

**Test.** `grey::a_slight_loss_that_all_suffer_causes_no_election`, which is expected to fail. `losses_that_no_hand_over_cures_do_not_keep_homes_moving` bounds their number.
