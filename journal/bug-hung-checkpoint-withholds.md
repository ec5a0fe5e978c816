# hung-checkpoint-withholds: one hung checkpoint keeps freed room from the other homes (open)

**How it showed.** A second reading of the fix for [start-peak](bug-start-peak.md). The nodes were near their memory limit, and one follower's checkpoint hung while its log went on. A program freed half of one home. A write that needed that room in another home waited for as long as the checkpoint hung.

**Cause.** Each voter that answers withholds freed room until it has written the shrunken home again. Only one whose disk counts as full is left out.

**Why it is open.** It loses nothing, and the old behaviour left nodes unable to start. No fix was tried. A follower could stop withholding once its checkpoint has stood still, and stay behind instead; a leader would also have to hand over.

**Test.** `starts::a_followers_checkpoint_that_hangs_keeps_no_freed_room_from_another_home`, in the simulator's `bounds`, is expected to fail.

**Cost.** Nothing was changed.
