---
status: fixed
---
# leftovers-fill-folder: what a killed backup left made every later one fail

**Found by** a model that tried public reports and outside assumptions on 0.4.0.

**How it showed.** On a volume with the documented room, a killed backup left half a copy, and later ones failed with "No space left". One node's death did the same to the backup that was under way.

**Cause.** Leftovers were deleted only after a success.

**Fix.** A backup first deletes the subfolders of dead rivals. It deletes a stripe's unfinished parts before it deals that job again, and those of a void pass before the next.
To delete every rival's would be simpler, but backups that overlap would then never end. So a command locks its point's draft, and is dead if that lock is free.
A lock may not reach other machines. So the draft is deleted first, and the rest only if the point still does not exist: the rival can publish nothing but that file. Then the cost of a wrong guess is a failed backup.
On a share with no locks at all, leftovers still wait for a success.

**Tests.** `what_a_killed_backup_has_left_is_gone_before_the_next_writes`, `what_a_dead_node_or_worker_has_written_is_deleted_before_its_job_begins_again` and `a_rivals_shelf_goes_only_if_its_command_is_dead_and_has_made_no_point`.
