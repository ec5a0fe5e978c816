---
status: fixed
---
# without-is-ignored, force-hides-lost-home, restoring-counts-as-healthy (fixed)

**Found by** models testing the operator's tools.

| how it showed | cause | fix |
|---|---|---|
| `force --without 1` went on from node 1. | The flag only excused silent nodes. | `force` refuses while a named node answers. Passing over it would not do, since it may have been copied from already. |
| The preview of `force` spoke only of the root, and `--accept-loss` then gave up a whole home. | The list was cut to the root before it was printed. | The preview names the homes too. |
| `force-hides-damaged-log`: one flipped bit in the last log cost three quarters of a home's pages, and `force` said only its usual words. | It named damage only in checkpoints. | It counts the entries that are left out. |
| `add-back-read-only`: `add` of a removed address gave its order, and then could not write the cluster file. | It checked the file only for new addresses. | It checks for removed ones too. |
| `holdfast_healthy` was 1 while a restore that was cut short kept all programs out. | It left out restores and salvages. | It counts both. |

**Tests.** `force::the_preview_names_the_homes_behind_the_root_and_no_node_that_is_left_out_is_used`, `a_cluster_that_refuses_programs_is_not_called_healthy`, and the cases `force-hides-damaged-log` and `add-back-read-only`.
