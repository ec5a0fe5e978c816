---
status: open
kind: crashes
summary: A backup gives up if programs change lines faster than it copies them.
workaround: Use a quicker disk or link, a quieter time, or a larger `--memory-budget`.
tests: [`a_backup_ends_beside_a_program_that_is_faster`](../../crates/cli/tests/commands/backup.rs)
---
# backup-outrun: a backup gives up beside programs that are faster (open)

**Found by** a model reading the documents.

**Cause.** The homes keep old versions only within their budget. Beyond that a backup makes further passes, which get shorter only if it copies faster than programs change lines.

**Why it is open.** A line that is overwritten before it is copied must be kept somewhere, or its writer must wait. A backup is promised to hold up no program.
So the nodes would have to write old versions to their disks, which is a new kind of storage. That was not built.

**Test.** `a_backup_ends_beside_a_program_that_is_faster`. It is expected to fail.
