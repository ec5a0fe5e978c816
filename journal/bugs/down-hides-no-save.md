---
status: fixed
---
# Commands hid what had become of a run

This covers down-hides-no-save, script-hides-failure, script-undoes-down and from-file-overwritten. Models testing the operator's tools found them.

| how it showed | cause | fix |
|---|---|---|
| `down` exited 0 although the run had not saved. | It waited only for the lock. | It reads the record, and fails unless that says saved. |
| The documented script exited 0 after a failure. | Its last command was a test. | It passes the status on. |
| It submitted another job after `down`. | Both that and the time limit gave 75. | `down` gives 76. |
| The run's backup replaced the file given to `--from`. | It was renamed over whatever had its number. | Numbers whose file exists are skipped. |

**Tests.** `run::saving::down_has_a_status_of_its_own_and_fails_unless_the_space_is_saved`, `run::saving::a_backup_that_has_the_next_ones_name_is_kept`, and the cases script-hides-failure and script-undoes-down.
