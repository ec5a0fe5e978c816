---
status: fixed
---
# purged-backup-still-counts: a run took an emptied folder for its backup

**Found by** a model that tested keys and lineages of 0.4.0 from outside.

**How it showed.** A purge of scratch space deleted the files of `run-N.backup`, and left its folders. A run of another shape failed, listed no choices, and ignored `--accept-loss`, although the disks were whole.

**Cause.** It asked only whether the path existed.

**Fix.** A folder without a point counts as missing. There is no cost.

**Tests.** `a_folder_of_backups_that_was_purged_counts_as_missing`.
