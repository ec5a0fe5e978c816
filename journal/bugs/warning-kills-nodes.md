---
status: fixed
---
# warning-kills-nodes, renamed-run-loses-nodes, rename-after-lost-machine, ignored-sigchld-hangs-run, nohup-run-stops, terminal-input-torn, removed-node-blocks-rotation

**Found by** a model testing the operator's tools.

| how it showed | cause | fix | test |
|---|---|---|---|
| Slurm's `--signal=USR1` killed every node. A job that had lost a machine then ended unsaved. | Nodes outlasted only SIGTERM. | In a job they ignore all that a copy's witness outlasts. | `a_jobs_nodes_outlast_every_signal_that_is_meant_for_its_program` |
| With `--disks`, no node came back once `--dir` had been renamed. Without, all were restarted, and then waited for any lost machine. | Their parent named their files by the old path. | It names them through its working directory. None is restarted. | `a_rename_stops_no_node_and_one_that_dies_later_is_started_again` |
| A run never ended if its parent ignored SIGCHLD. | The kernel then keeps no child's exit. | The command sets that signal back. | `a_run_ends_although_its_parent_has_left_sigchld_ignored` |
| Under `nohup`, a logout stopped `run` and `up`. | They caught SIGHUP although it was ignored. | It stays ignored. | `under_nohup_a_hang_up_stops_neither_the_run_nor_its_program` |
| A restarted copy 0 got only the rest of what was typed, and the run exited with 0. | A terminal passed for an input that can be read again. | The run watches for reads, and after one it fails instead of restarting. | the case `terminal-input-torn` |
| Under `up`, `rotate --finish` refused after a `remove`. | Nobody told the removed node to read the operator's file again. | Its peers do. | `a_removed_node_that_runs_on_follows_a_rotation` |

**What is left.** The shell's reads cannot be told from the copy's: see [terminal-torn-after-suspend](terminal-torn-after-suspend.md) and [others-typing-stops-restart](others-typing-stops-restart.md).
