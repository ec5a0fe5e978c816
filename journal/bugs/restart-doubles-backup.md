---
status: fixed
---
# restart-doubles-backup: a pass that was undone kept its room

**Found by** a model that tried to break the fixes to backups, before any release had them.

**How it showed.** Two nodes of a home restarted during a backup, which began again, and ran out of room in a folder of 1.5 times the data.

**Cause.** The void pass's parts stayed until the end. It also counted as a slow pass, so programs could be slowed for nothing.

**Fix.** They are [deleted before the next pass](leftovers-fill-folder.md), and the limit on writes starts afresh. Thirty such passes end the backup. There is no cost.

**Tests.** `a_pass_that_is_undone_leaves_no_part_beside_the_next`.
