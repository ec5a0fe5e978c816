---
status: fixed
---
# lost-log-costs-right-side: a checkpoint that no log names is deleted, though it is the right side of a dispute

**Closed** by the rules in [halting](../decisions/halting.md). Its test is now in the simulator's `disks::halts`. The rest of this entry is from before.

**How it shows.** A home of two is in dispute. The right node restarts with its whole log and its end records destroyed. Its checkpoint is intact, and has the only right bytes.
It takes the wrong leader's copy, and deletes that file. The home stays in dispute, and serves no wrong read.

**Found by.** A model that tested the fix for [bad-bit-costs-right-side](bad-bit-costs-right-side.md), on real processes. The first difference was forged.

**Cause.** Only the log says which checkpoint is a home's base. Without that there is no draft, and so no side to keep.

**Not fixed.** No fix was tried. A salvage from before that restart gives nothing of the home either, so to keep the file would help only someone who reads it by hand. To use it would take a new way to recover a base.

**Test.** `disks::suspects::the_right_side_of_a_dispute_outlasts_the_loss_of_its_whole_log`, in the simulator. It is expected to fail.
