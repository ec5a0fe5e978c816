---
status: fixed
---
# backup-hangs: `backup` waited for ever for a lock

**How it showed.** Under `flock FOLDER holdfast backup --out FOLDER/nightly`, or with `--out` in a running node's directory, the command never ended and printed nothing.

**Found by.** The review of `b30b8ef7`, as the case `backup-hangs`.

**Cause.** To keep two backups from replacing each other, it locked the folder, with no bound on the wait. The job, or the node, held that lock for good.

**Fix.** It no longer locks the folder. A new name is taken by a rename that replaces nothing. An old backup is locked itself, for at most two seconds of waiting; after that the command fails, and keeps its own file under another name.

**Test.** `a_backup_ends_whatever_is_locked`, in `crates/cli/tests/commands/backup.rs`.

**Cost.** A job that holds a lock on the old backup itself gets a failure, and a whole backup under the name that the message gives.
