---
status: fixed
---
# copy-inside-a-directory: a salvage could make its copy inside a real directory

**How it showed.** On real processes. `--copy-to` was accepted inside the directory of another node of the same machine, and inside `--dir` itself by way of a missing folder and `..`.
No file was changed, but the copy took room on a disk that was to be only read, and was left in it.

**Found by.** A second reader of the salvage, on real processes.

**Cause.** The place was compared with `--dir` alone, and `..` was followed only as far as the path existed.

**Fix.** The whole path is followed, and no folder above the place may be a node's of this cluster.

**Test.** `no_copy_is_made_in_any_nodes_directory`, in `crates/cli/tests/commands/force.rs`.

**Cost.** None.
