---
status: fixed
---
# up-rename-kills-cluster: after a rename, `up` could stay down, and `run` could not save

**Found by** a model testing the operator's tools.

**How it showed.** A folder at or above that of a running `up` was renamed. The cluster never served again if a node was down, or if the command itself lay in that folder. In the second case `run` could not make its backup either.

**Cause.** `up` restarted all nodes to give them the new path, and nodes that restart together wait for a missing one. And both commands started their children by the path that they had been started by.

**Fix.** The nodes of `up` name their files through their working directory, as those of `run` do, so none is restarted. If the command's path leads nowhere, its children are started from where the file is now.

**Cost.** The nodes' logs have paths under `/proc/self/cwd`.

**Tests.** `a_cluster_heals_and_is_saved_after_a_rename_of_the_folder_that_has_the_command`, and `a_folder_that_is_renamed_while_it_is_up_is_still_told_from_its_copies`.
