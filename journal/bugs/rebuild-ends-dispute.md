---
status: fixed
---
# rebuild-ends-dispute: the right side of a dispute is rebuilt from the wrong one

**How it shows.** A home is in dispute, the wrong replica leads, and the third is gone. The right one's node is down for longer than `--repair-ms`, or is replaced. Its replica is rebuilt from the leader, all voters agree, and the home serves bytes that nobody wrote.
The right node deletes its copy when it returns.

**Found by.** A model that tested the fix for [damage-forgets-dispute](damage-forgets-dispute.md), on real processes. The first difference was forged in a stopped node's checkpoint, under good checksums.

**Cause.** The root goes on moving a home that is in dispute, and a comparison asks only the present voters.

**Fix.** The leader of a home in dispute changes no members. It cannot tell which of them is right, and a new one would only be a copy of itself.
A change that was logged before the difference was found still takes effect, which was [a bug of its own](demotion-ends-dispute.md).
It reports the wanted newcomers as stalled, so the move that waits takes none of the root's allowance of copies. `status` says that moves wait, and names the ways out.

**A second way,** found by reading while making that fix, and then staged. The right replica was down while the others restarted from checkpoints. It was then behind their logs, and took a copy from the wrong leader.
Now a replica that has a state and knows of a dispute refuses a copy. A leader in dispute says so with each append and heartbeat, so the word comes before the copy does.

**Test.** In `disks::suspects`: `a_dispute_does_not_end_because_the_right_replica_is_rebuilt_elsewhere`, `the_right_replica_of_a_pair_is_replaced_only_once_the_operator_has_ended_the_dispute` and `the_right_replica_takes_no_copy_in_a_dispute`.

**Cost.** A home in dispute does not regain a replica that it has lost, and `remove` and `replace` wait for it. To end a dispute by emptying the wrong node, every other node of the home must run.
One whose machine is gone is started elsewhere at its address, with an empty directory, and one that stays behind is emptied too. Otherwise it takes a salvage or a restore.
