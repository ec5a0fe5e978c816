---
status: fixed
---
# live-copy-put-back, up-renamed-while-running, restart-repeats-input, stop-at-start-exits-1

**Found by** a model testing the fixes to `run` and `up`.

| how it showed | cause | fix |
|---|---|---|
| A copy of a running `--dir` was put back into that folder, and the next run showed parts of sections. `up` did the same. | A folder was known by the inode and birth of its top alone. | A [seal](../../crates/cli/src/seal.rs): a file that states its own inode and birth, and is made anew each second and at the stop. |
| The folder of a running `up` was renamed. A whole copy was then refused, and a live one under the old name was served. | The stop was noted at the old path. | `up` follows the rename, and starts its nodes again under the new name. |
| Two runs shared an input file, and one restarted its copy 0. The next run read a line again. | The successor gets the file opened anew, and the run's own offset stayed where the first copy died. | That offset is moved when the copy ends. |
| A run that was stopped during its start exited with 1. | The stop was reported as a failed start. | It exits with 75 or 76, unless the last run's space is still unsaved. |

**Other seals.** One that is made once for each run survives if that run is killed and a copy is then written over the folder in place, which is just when one reaches for a copy.
A file's time of change would show that too, but `chmod`, `cp -al` and a `touch` against a purge of scratch space would then break it.
The first was a hidden file, which `rm state/*` and `cp copy/*` pass over. A model reading the fix found that (copy-put-back-by-glob).

**Cost.** A small file is written each second, with no flush, unless `--disks` is given. A rename costs `up` a restart of its nodes.

**What is left.** A copy from the last second before a kill passes if it is written in place. So does one from while the disk was too full for a new seal.
On a file system with no time of birth, an inode's number may be used again.

**Tests.** `a_copy_that_was_made_during_a_run_is_refused_in_the_originals_own_folder`, `a_folder_that_is_renamed_while_it_is_up_is_still_told_from_its_copies`,
`a_file_is_left_where_a_restarted_copy_has_stopped_reading` and `a_run_that_is_stopped_during_its_start_has_the_status_of_any_other_stop`.
