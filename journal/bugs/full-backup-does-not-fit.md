---
status: open
kind: crashes
summary: The backup of a cluster whose memory or disks are full may not fit another of the same size. The restore says so, and can be run again.
workaround: Give the new nodes a little more.
tests: [`the_backup_of_a_full_cluster_fits_another_of_its_size`](../../crates/cli/tests/commands/backup.rs)
---
# full-backup-does-not-fit: the backup of a full cluster does not fit another of its size (open)

**Found by** a model reading the documents.

**How it shows.** Three nodes were filled until they refused a section of 1 MiB, at 116 MiB, and that was restored. Filled on to the last page, at 116.9 MiB, the restore stopped at 115.9 and said that a home was full.

**Cause,** from reading. A restore needs a page for its note, and is admitted like any write. With more nodes than replicas, the new cluster may also spread the pages otherwise.

**Why it is open.** A node that took more during a restore might not start again within its limit, and no margin covers another spread. Nothing was built. Nothing is lost: the restore is run again with larger nodes.

**Test.** `the_backup_of_a_full_cluster_fits_another_of_its_size`. It is expected to fail.
