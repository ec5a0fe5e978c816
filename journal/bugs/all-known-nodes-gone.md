---
status: open
kind: crashes
summary: A program cannot find the cluster if all the nodes in its file have been replaced and switched off.
workaround: Give it a new file, or keep the host names.
tests: [`a_file_whose_nodes_have_all_been_replaced_finds_the_cluster`](../../crates/cli/tests/commands/attaching.rs)
---
# all-known-nodes-gone: a program cannot find a cluster whose nodes have all been replaced (open)

**Found by** a model reading the documents.

**Cause.** A program knows only the addresses in its file. If nothing runs at any of them, nobody can show it the way.

**Why it is open.** No fix can exist without a directory outside the cluster. Host names that move with the nodes are such a directory.

**Test.** `a_file_whose_nodes_have_all_been_replaced_finds_the_cluster`. It is expected to fail.
