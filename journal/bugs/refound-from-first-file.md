---
status: limit
kind: old-machines
summary: An empty second cluster within a day of `holdfast init`, or with `--first-start`, if all directories are empty and no marker is found: machines were installed anew, or the start line names another folder for the marker and the node has no second one in its user's home.
workaround: Keep to one start line, with the markers on something that lasts.
tests: [`machines_that_have_nothing_but_the_first_file_found_no_second_cluster`](../../testing/sim/tests/suite/limits.rs)
---
# refound-from-first-file: the first cluster file founded a second cluster (open on the first day, where the markers are lost too)

**How it showed.** Every node of the first cluster file started with an empty directory, and could reach no node that had been added. They founded a second cluster with the right secret, in which programs with that file read 0 and committed.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row L11.

**Cause.** As in [all-empty](all-empty.md).

**Fix.** The marker, as there. A file that lists added or removed nodes founds nothing even without one.

**Fix, for a line that has changed.** A copy of the file in another folder, or a `--marker-dir` that was changed or dropped, founded a second cluster on machines that still had the old marker.
So a node leaves a second one where no line names it: in `$XDG_STATE_HOME/holdfast`, or `~/.local/state/holdfast`. The systemd unit has no home, and sets that variable.

It is an empty file, which only forbids a founding. A copy of the note there would outlast a folder that is put back whole, and hold that cluster up.
It never allows a founding, and none waits until it is written, so a first start needs no home. It does wait for [a home that hangs](hung-home-blocks-start.md). The line that starts a node is the same, and all its data is still in its directory.
Clusters that are thrown away leave none: those of `holdfast up`, the demo, `holdfast chaos` and the benchmarks, and any node whose directory is among the temporary files.

**Fix, for machines that have lost both.** A file founds nothing without `--first-start` once the clock is a day away from the time of its `init`. See [commands-act-on-facts](../decisions/commands-act-on-facts.md#founding).
The test is `after_a_day_machines_that_have_nothing_but_the_file_found_no_second_cluster`.

**What is left, and why no fix can exist.** Within that day, machines that have lost both markers, and have only the file as `init` wrote it, still found a cluster. They hold exactly what they held at the first start, which the same line must carry out.
That happens if all are installed anew, or if both folders are part of a container that is thrown away. Give `--marker-dir` a folder that lasts.

A changed line also still founds one if the node sees no second marker: it runs as another user or with another state folder, has no home that it can write, or was one of those that leave none.
No place is left that every user can write and that lasts. `/var/tmp` is swept, the unit gets one of its own, and any user could put a marker there that keeps another's cluster from being founded.

**Test.** In `testing/sim/tests/suite/limits.rs`: `markers_keep_empty_directories_from_founding`, and `machines_that_have_nothing_but_the_first_file_found_no_second_cluster`, which is marked as expected to fail. All-empty has those on real processes.
For the second marker, in `crates/cli/tests/commands/founding.rs`: `a_line_that_has_lost_sight_of_the_marker_founds_nothing`, `a_first_start_needs_no_home` and `a_node_among_the_temporary_files_leaves_nothing_in_the_home`. The unit's variable was not tried under systemd.

**Cost.** As in all-empty. Each node leaves an empty file in its user's home, which nothing deletes.
