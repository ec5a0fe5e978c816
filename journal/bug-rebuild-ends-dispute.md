# rebuild-ends-dispute: the right side of a dispute is rebuilt from the wrong one (open)

**How it shows.** A home is in dispute, the wrong replica leads, and the third is gone. The right one's node is down for longer than `--repair-ms`, or is replaced. Its replica is rebuilt from the leader, all voters agree, and the home serves bytes that nobody wrote.
The right node deletes its copy when it returns.

**Found by.** A tester of the fix for [damage-forgets-dispute](bug-damage-forgets-dispute.md), on real processes. The first difference was forged in a stopped node's checkpoint, under good checksums.

**Cause.** The root goes on moving a home that is in dispute, and a comparison asks only the present voters.

**Left to try.** No fix has been tried yet. A leader in dispute could take no voter out, or a voter that joined during a dispute could count as one that was mended in it.

**Test.** `disks::suspects::a_dispute_does_not_end_because_the_right_replica_is_rebuilt_elsewhere`, in the simulator. It is expected to fail.
