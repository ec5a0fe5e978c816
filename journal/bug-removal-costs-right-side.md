# removal-costs-right-side: the only right replica is deleted as it leaves (open)

**How it shows.** A home's replicas differ under good checksums. The wrong one leads and has been copied to a newcomer, and the only right one is being moved away.
Its removal is logged before its digest arrives. Its node then drops the replica, and no salvage can give the right bytes. The home blocks until a restore.
If no digest of those pages arrives at all, nobody knows of the difference, and they count as [not yet compared](bug-differing-leader-answers.md).

**Found by.** The author of the fix for [demotion-ends-dispute](bug-demotion-ends-dispute.md), in the simulator.

**Cause.** A logged change of members cannot be called back, and a node drops each replica that the view does not give it. A move does not wait for a comparison.

**Left to try.** A fix is left to try. A leaver could stay a learner until it has agreed with the others in a whole pass. A pass covers 256 pages a second,
so that adds 17 minutes to the move of a home of 1 GiB, unless leavers are compared faster. A leaver that is dead could not be waited for.

A first version of that was built, with a pass that does not pause, and is not in the code. In the simulator it saved a leaver that answers, but not one that is down or silent for ten seconds.
It makes every move wait for a pass, which each new leader begins again, and it has had no run on real processes and no second reader.

Holding a removal back only while a digest is awaited would pass the test, but would save only the 256 pages of that sample.

**Test.** `disks::suspects::the_right_side_of_a_dispute_outlasts_a_removal_that_is_logged_already`, in the simulator. It is expected to fail.
