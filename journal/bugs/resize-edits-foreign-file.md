---
status: fixed
---
# resize-edits-foreign-file: `add`, `remove` and `replace` could change another cluster's file

**How it showed.** On real processes. While `replace` waited, `holdfast init --out` put a new cluster's file under the same name. When the command ended, that file listed the old cluster's
added and removed nodes, under a valid seal. The line without `--id` would not have started the new cluster's node 0.

**Found by.** A second reader of the salvage, on real processes.

**Cause.** The commands read the file again before they note a change in it, and did not look whose it was by then.

**Fix.** They leave it alone, and say so, unless it is still the file of the same cluster or salvage.

**Test.** `a_command_that_waited_leaves_another_clusters_file_alone`, in `crates/cli/tests/commands/resize.rs`.

**Cost.** None.
