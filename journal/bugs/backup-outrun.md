---
status: open
kind: crashes
summary: A backup into a single file gives up if programs change lines faster than it copies them.
workaround: Back up into a folder, with `--to`, which no program outruns.
tests: [`a_backup_ends_beside_a_program_that_is_faster`](../../crates/cli/tests/commands/backup.rs)
---
# backup-outrun: a backup into a file gives up beside programs that are faster (open)

**Found by** a model reading the documents.

**Cause.** The homes keep old versions only within their budget. Beyond that a backup makes further passes, which get shorter only if it copies faster than programs change lines.

**Fixed for folders.** A line that is overwritten before it is copied must be kept somewhere, or its writer must wait. A backup [into a folder](../decisions/backup-folders.md) has writers wait, if it must:
see `no_program_outruns_a_backup_into_a_folder`.

**Why it is open for files.** Any read-only key can take one, and such a key is promised to hold up no program.

**Test.** `a_backup_ends_beside_a_program_that_is_faster`. It is expected to fail.
