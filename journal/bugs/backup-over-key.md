---
status: fixed
---
# backup-over-key: `backup --out` replaced the cluster file

**How it showed.** `holdfast backup --out cluster.toml` succeeded, and the only key to the data was gone.

**Found by.** The review of `b30b8ef7`, as the case `backup-over-key`.

**Cause.** The command replaced any plain file.

**Fix.** It replaces only a file that starts as a backup does, or an empty one, and looks before it attaches.

**Test.** `a_backup_replaces_only_a_backup`, in `crates/cli/tests/commands/backup.rs`.

**Cost.** A backup whose first sixteen bytes are damaged is not replaced: delete it first.
