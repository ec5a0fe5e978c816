---
status: fixed
---
# afresh-after-replace: starting afresh waited for a removed node

**How it showed.** After a node had been replaced, the operator emptied every directory to start afresh, as the guide said. The nodes waited for ever for the one that was gone.

**Found by.** The review of `b30b8ef7`, as the case `afresh-after-replace`.

**Cause.** A founding needs every node of the cluster file, also those that it lists as removed.

**Fix.** A cluster file [founds once](all-empty.md). One that lists added or removed nodes founds nothing even without markers, and the first line of `status` says that a new cluster takes a new `holdfast init`. The guide says the same.

**Test.** `emptied_nodes_say_that_a_new_cluster_takes_a_new_file_though_one_was_replaced`, in `crates/cli/tests/commands/founding.rs`. It replaces a test that founded a grown cluster anew.

**Cost.** Starting afresh means handing out a new cluster file.
