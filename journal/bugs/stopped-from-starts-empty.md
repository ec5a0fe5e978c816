---
status: fixed
---
# stopped-from-starts-empty: a run that was stopped in its `--from` left no trace

**Found by** a model that tested `holdfast run` and the operator's tools of 0.4.0 from outside.

**How it showed.** A run with `--from` was stopped during its restore, and exited with 75. The next job of the chain started with an empty space, or with the state that was to be replaced, and exited with 0.

**Cause.** Nothing was recorded until the restore had ended.

**Fix.** The path is noted in `from.json` first, and removed once the record names the new cluster. A run without `--from` that finds it starts from there, or refuses and names that file. A start that fails by itself takes its note back. The cost is two flushes.

**A regression, never released** (stale-from-undoes-runs), found by a model that tested this fix. The file held only the path, and was obeyed whatever had run since. It outlasts its time in a mirror that is made with `cp -a`, and after a job of 0.4.0.
The next run then went back to that backup, past saved runs, and exited with 0. The file now has the number and mark of the run that it follows. If the record has a later run, the file is ignored and deleted.
If it has an earlier one, or another folder's, nobody can tell what was meant, and the run refuses. A run also says when it leaves the file, and when it obeys it.

**Tests.** `the_next_run_takes_the_place_of_one_that_was_stopped_while_it_started_from_a_backup` and `a_stopped_start_from_a_backup_undoes_no_later_run`.
