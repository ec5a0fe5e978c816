---
status: fixed
---
# cut-start-leaves-disks: a saved folder disowns its own interrupted start

**How it shows.** A run with `--disks` saves its space. The next gets SIGTERM after it has started its nodes, and before its program. The third says that another copy of `--dir` has used the disks, and restores the backup.
Nothing is lost, but the old `holdfast-cluster-*` is never deleted, so each such start leaves one more copy of the data on every machine.

**Cause.** The second run has put its mark on the disks. A saved folder [knows no mark after its backup's](two-folders-share-disks.md), since a copy that was made during that start has the same bytes.

**Fix.** A folder now [knows itself from its copies](copies-run-at-once.md), and a saved copy touches no disks. So the original can own all its marks. A run also deletes the cluster that an earlier one was founding when it was killed.

**Tests.** `run::a_start_that_was_cut_short_leaves_no_disks_behind`, and `run::saving::a_run_that_is_killed_while_it_founds_a_cluster_leaves_nothing_behind`.
