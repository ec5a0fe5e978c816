---
status: fixed
---
# leftovers-fill-folder: what a killed backup left made every later one fail

**Found by** a model that tried public reports and outside assumptions on 0.4.0.

**How it showed.** On a volume with the documented room, a killed backup left half a copy, and later ones failed with "No space left". One node's death did the same to the backup that was under way.

**Cause.** Leftovers were deleted only after a success.

**Fix.** A backup first deletes the subfolders of dead rivals. It deletes a stripe's unfinished parts before it deals that job again, and those of a void pass before the next.
To delete every rival's would be simpler, but backups that overlap would then never end. So a command locks its point's draft, and is dead if that lock is free.
A lock may not reach other machines. So the draft is renamed first, and the subfolder is deleted only if the point still does not exist: the rival can publish nothing but that file. Then the cost of a wrong guess is a failed backup.
On a share with no locks at all, leftovers still wait for a success.

**A regression, never released** (old-rival-loses-parts), found by a model that tested this fix on a slow share. A subfolder with no draft counted as dead. But 0.4.0 makes its draft only after it has checked its parts.
A backup that began just then deleted those, and 0.4.0 still reported its point, which could not be restored. Now such a subfolder waits for a success, as it did in 0.4.0. The draft is renamed and no longer deleted, so that a deletion which was cut short is still known.
To judge by the files' age, or to delete 0.4.0's draft first, would have left a smaller gap, but a gap. The cost is that what a killed backup of 0.4.0 has left still takes room from the next.

**Tests.** `the_shelf_of_an_earlier_release_stays_until_another_has_made_its_point`, `what_a_killed_backup_has_left_is_gone_before_the_next_writes`, `what_a_dead_node_or_worker_has_written_is_deleted_before_its_job_begins_again` and `a_rivals_shelf_goes_only_if_its_command_is_dead_and_has_made_no_point`.
