---
status: fixed
---
# marker-by-another-path: one cluster file founded a second cluster under another name

**How it showed.** Nodes were started through a symbolic link to the cluster file, and later with the file's own path and empty directories. They founded a second cluster, and `status` said `HEALTHY`. So did nodes whose line had gained `--marker-dir` since their last start.

**Found by.** A second reader of the fixes to founding, on real processes.

**Cause.** A node looked for its [marker](all-empty.md) in one folder only: the one that its line named.

**Fix.** It keeps one beside the link and one beside the link's target, where it can write there. With `--marker-dir` it still heeds a marker that it finds beside the file.
A copy of the file in another folder, or a `--marker-dir` that is changed or dropped, takes [a second marker](refound-from-first-file.md).

**Test.** In `crates/cli/tests/commands/founding.rs`: `a_file_and_a_link_to_it_found_one_cluster` and `a_marker_beside_the_file_still_counts_once_another_folder_is_named`.

**Cost.** A second small file, where the cluster file is a link.
