---
status: fixed
---
# behind-replica-blocks-way-out: the advice for a dispute led to a lost home

**Closed** by the rules in [halting](../decisions/halting.md). Its test is now in the simulator's `disks::halts`. The rest of this entry is from before.

**How it showed.** A home of three was in dispute, and its third replica was behind the others' logs. That one refused its copy, and `status` said only that it was catching up. The operator emptied the wrong node, as `status` advised.
The home then lacked a majority, and once the third was emptied too it was `LOST`. The right bytes stayed on their disk, for a salvage.

**Found by.** A model that tested the fix for [rebuild-ends-dispute](rebuild-ends-dispute.md), on real processes. The first difference was forged in a stopped node's checkpoint, under good checksums.

**Cause.** The refusal is needed, since that replica may be the only right one. But nothing showed it, and the advice did not say that the order matters.

**Fix.** The node logs the refusal, and `status` names it. `status` and the operator's guide give the order that works: one node at a time, first any that is gone or takes no copy, and then the wrong ones.

**What is left.** Another order still leaves only a salvage. Once the wrong node is emptied, the right replica is the only admitted voter, and cannot commit an admission.

**Left to try.** A fix is left to try, and none has been built. The replica that is behind could be admitted without a copy, or take the log from the leader while keeping its own state aside for a salvage.
Either changes how a replica is admitted. Taking the copy as before would bring back the loss of the only right replica.

**Test.** `disks::suspects::a_replica_that_refuses_a_copy_in_a_dispute_says_so_and_emptying_it_first_is_a_way_out` in the simulator, and `a_disputed_home_comes_with_the_ways_out` for `status`. The first fails if the refusal is not counted.
`disks::suspects::emptying_the_wrong_replica_before_one_that_is_behind_is_a_way_out_too` is expected to fail. It also checks that a salvage gives the right bytes.

**Cost.** One more kind of setback in a node's status, in wire version 38.
