---
status: fixed
---
# salloc-drops-terminal: in a job, copy 0 got no input from a terminal

**Found by** a model testing the operator's tools.

**How it showed.** Under `salloc`, a copy that read what was typed got an empty input, and the run exited with 0. Release 0.2.0 did the same.

**Cause.** Only the run's own process group may read its terminal, and `srun` is kept out of that, so that Ctrl-C reaches the run alone. It was given `/dev/null`.

**Fix.** The run reads the terminal while it is in the foreground, and passes that on like a pipe's input. So a restarted copy gets it all again, with its end.

**Cost.** What is typed ahead during such a run no longer reaches the shell, as with `srun` itself. `</dev/null` avoids that.

**Test.** The case `salloc-drops-terminal`.
