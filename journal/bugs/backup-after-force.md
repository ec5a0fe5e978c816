---
status: fixed
---
# backup-after-force: a backup that was called whole could not be restored

**How it showed.** After a home was forced on, `restore --check` called the backup whole, and `restore` failed with "there is no room for the block".

**Found by.** The review of `b30b8ef7`, as the case `backup-after-force`.

**Cause.** The forced home still had blocks that were freed, and another home had those that took their place. The backup listed both.

**Fix.** Blocks that overlap become one, both when a backup is taken and when it is read. A backup of format 2 that has such blocks counts as salvaged.

**Test.** `a_salvaged_backup_whose_blocks_overlap_is_restored`, in `crates/cli/tests/commands/force.rs`, and `blocks_that_overlap_are_restored_as_one`, in `crates/holdfast/src/backup/restore.rs`.

**Cost.** Of blocks that were merged, only the merged one can be freed.
