---
status: fixed
---
# wait-while-restoring: `status --wait` succeeded during a restore

**How it showed.** It exited with 0 while its own verdict was `RESTORING`, so a script started programs that could not attach.

**Found by.** The review of `b30b8ef7`, which saw it but wrote no case.

**Cause.** It waited only for `healthy`, which speaks of leaders and replicas.

**Fix.** It also waits for the restore to end. `healthy` in `--json` means what it did, and `holdfast up` still starts a half-restored cluster.

**Test.** `a_bad_file_writes_nothing_and_a_restore_that_is_cut_short_keeps_programs_out`, in `crates/cli/tests/commands/backup.rs`, which used to expect the success.

**Cost.** None.
