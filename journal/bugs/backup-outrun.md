---
status: fixed
---
# backup-outrun: a backup gave up beside programs that were faster

**Found by** a model reading the documents.

**Cause.** The homes keep old versions only within their budget. Beyond that a backup makes further passes, which get shorter only if it copies faster than programs change lines.

**Fix.** A line that is overwritten before it is copied must be kept somewhere, or its writer must wait. With the operator's file, either kind of backup [has writers wait](../decisions/backup-folders.md#not-being-outrun), if it must.
Any other key is promised to hold up no program. So its backup still gives up, and says which file to use.

**Tests.** `a_backup_ends_beside_a_program_that_is_faster` and `no_program_outruns_a_backup_into_a_folder`. In the first, the backup used to stand still until the program had rewritten everything, which no limit could end.
Its program now runs on a thread of its own, as in the second, and gets to rewrite everything in each pass unless a limit keeps it from that.
`the_command_slows_a_faster_program_down_and_ends` does the same through `holdfast backup --out`. Both restore the file, which must be of one moment.
