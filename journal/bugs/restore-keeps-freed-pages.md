---
status: fixed
---
# restore-keeps-freed-pages: a restore needed room for all that was freed during the backup

**How it showed.** A block of 100 MiB was freed and another filled while a backup ran, and the backup took a second pass. A cluster like the source had no room for the restore. A larger one used 200 MiB, and no program could free half of that.

**Found by.** A model that tested the operator's tools, on real processes.

**Cause.** A later pass has a freed page as all zero, to cover what an earlier one had. The restore wrote every pass in turn, and a page that is written takes room, zeroes or not.

**Fix.** The check that comes before a restore notes the last pass in which each page is all zero. Nothing of that page is written up to that pass, since the space starts zeroed. The file's format is the same, so old backups gain too.

**Test.** `pages_that_were_freed_during_the_backup_take_no_room`, in the backup's `restore.rs`.

**Cost.** The restoring process keeps about 30 bytes for each such page.
