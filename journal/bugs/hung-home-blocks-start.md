---
status: fixed
---
# hung-home-blocks-start: no node started while its user's home did not answer

**How it showed.** Everything that the nodes need was on local disks, but their user's home was on a file server that was down. They hung before their first line of log, with intact directories.

**Found by.** A model that tested the [second marker](refound-from-first-file.md), on real processes. That fix had brought it, and was never released without this one.

**Cause.** Each start looked at the home's owner on its main thread, to find the place of that marker.

**Fix.** The place is found only when it is needed: on the thread that writes the marker, or by a node that knows of no founding.

**Test.** `marker::tests::a_node_that_knows_its_cluster_never_waits_for_its_users_home`.

**Cost.** None. A node with an empty directory and no other marker still waits for the home, and logs that it looks there. It could otherwise found a second cluster.
