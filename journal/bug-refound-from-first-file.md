# refound-from-first-file: the first cluster file founded a second cluster (open, where the markers are lost too)

**How it showed.** Every node of the first cluster file started with an empty directory, and could reach no node that had been added. They founded a second cluster with the right secret, in which programs with that file read 0 and committed.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row L11.

**Cause.** As in [all-empty](bug-all-empty.md).

**Fix.** The marker, as there. A file that lists added or removed nodes founds nothing even without one.

**What is left, and why no fix can exist.** Machines that have lost their markers as well, and have only the file as `init` wrote it, still found a cluster. They hold exactly what they held at the first start, which the same line must carry out.
That happens if all are installed anew, if they are given a copy of the file in another folder or another `--marker-dir`, or if the marker's folder is part of a container that is thrown away. Give `--marker-dir` a folder that lasts.
For a copy of the file or a changed `--marker-dir` the argument does not hold, since the old marker is still somewhere on the machine. One more marker, in a fixed place such as the user's home, would catch those two.
That was not tried, since a node would then keep state in a place that its line does not name.

**Test.** In `testing/sim/tests/suite/limits.rs`: `markers_keep_empty_directories_from_founding`, and `machines_that_have_nothing_but_the_first_file_found_no_second_cluster`, which is marked as expected to fail. All-empty has those on real processes.

**Cost.** As in all-empty.
