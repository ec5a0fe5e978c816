---
status: fixed
---
# all-empty: empty directories founded a second cluster

**How it showed.** After a power loss no data volume mounted. The nodes started with their usual line, `status` said `HEALTHY`, and saved data read 0.

**Found by.** The review of `b30b8ef7`, as the case `all-empty`. The project's earlier records had a form of it (L11).

**Cause.** All that said that the cluster had been founded was in the nodes' directories. With every one empty, the start looked exactly like the first.

**Fix.** Each node keeps a marker outside its directory, beside the cluster file, from the moment that it learns of the founding and before it sends anything more. A node that has a
marker, or could not write one, or whose file lists added or removed nodes, says that the root has served. The empty disks then elect nobody, and `status` says why. The systemd unit
gets its cluster file in a folder that is read-only and does not last, so it names another with `--marker-dir`. Machines that lose their markers too cannot be told from new ones:
see [refound-from-first-file](refound-from-first-file.md).

**Test.** In `crates/cli/tests/commands/founding.rs`: `nodes_whose_volumes_did_not_mount_found_nothing`, `a_damaged_marker_still_forbids_a_founding`, `a_founding_that_could_not_be_recorded_takes_the_operators_word`,
`up_refuses_a_folder_whose_nodes_were_emptied` and `the_systemd_unit_keeps_the_marker_where_it_lasts`. The last runs the unit's line, but not under systemd.

**Cost.** Emptying the directories no longer starts a cluster afresh; that takes `holdfast init`. Where no marker can be written, the first start takes `--marker-dir` or `--first-start`.
One more small file is flushed whenever the nodes or the root's members change. If *every* directory is put back to a copy from before such a change, the root waits for the later disks, or for a salvage.
