---
status: fixed
---
# killed-stepd-hangs-run: a run waited for ever for a copy that had ended

**Found by** a model following an earlier tester's lead, on real Slurm.

**How it showed.** A copy's `slurmstepd` was killed. The copy ran to its end and its witness recorded that, but Slurm listed the step for good, and the run never saved.

**Cause.** Once an exit was recorded, the run waited for `srun` without a limit, so as to lose no output.

**Fix.** It waits for two minutes in which its own output could have taken more.

**Test.** `a_copy_whose_exit_was_recorded_ends_although_its_step_never_does`.
