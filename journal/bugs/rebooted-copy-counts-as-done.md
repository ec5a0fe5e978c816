---
status: fixed
---
# `run` took `srun`'s word for a copy's end

This covers rebooted-copy-counts-as-done, preempted-run-succeeds, short-cut-hangs-run and error-exit-runs-again. Models testing the operator's tools found them.

**How it showed.** After a reboot or a preemption, `run` exited 0 with work undone. After a short cut it never ended. A program that exited with 150 was run four times.

**Cause.** `srun` exits 0 for a step that has vanished, and never if it misses the step's end. Slurm's SIGTERM goes to the steps and not to `run`. Every status from 129 to 192 counted as a signal.

**Fix.** Under Slurm a [witness](../../crates/cli/src/run/witness.rs) is each copy's parent. It records the real exit in a file, and whether Slurm or a shutdown had told the copy to stop; a signal that the program sends to its own group does not count. A copy with no such record is started again. `run` also [looks](../../crates/cli/src/run/launch.rs) at Slurm's steps and the witness's beats, so it needs no word from `srun`. The nodes ignore Slurm's SIGTERM: had they all restarted after a machine was lost, they would have waited for it, and the run could not have saved. Only a shell's statuses for a crash or a kill count as signals.

**Cost.** One more small process for each copy, and a `squeue` every 5 s. A copy that ignores Slurm's SIGTERM and then finishes makes the run exit with 75.

**Tests.** Those in [slurm.rs](../../examples/freight/tests/slurm.rs), and `run::copies::a_high_status_is_the_programs_own_unless_a_shell_gives_it_for_a_kill`.
