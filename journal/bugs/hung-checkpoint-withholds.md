---
status: fixed
---
# hung-checkpoint-withholds: one hung checkpoint kept freed room from the other homes

**How it showed.** A second reading of the fix for [start-peak](start-peak.md). The nodes were near their memory limit, and one follower's checkpoint hung while its log went on. A program freed half of one home. A write that needed that room in another home waited for as long as the checkpoint hung.

**Found by.** A second reader of the fix for start-peak, in the simulator.

**Cause.** Each voter that answers withholds freed room until it has written the shrunken home again. Only one whose disk counted as full was left out.

**Fix.** So is one whose checkpoint has waited 5 s for its disk. It still takes no entry that a start could not hold, so it stays behind instead. If it leads, it hands over, as for a full log. `status` says that its checkpoint stands still.

**Test.** `starts::a_followers_checkpoint_that_hangs_keeps_no_freed_room_from_another_home` and `starts::nor_does_a_leaders`, in the simulator's `bounds`. Both also start that node again within its limit.

**Cost.** The home that grows has one current replica fewer meanwhile. If two of three hang, it commits nothing until one has its checkpoint, where before only its growth waited. Statuses have one more field.
