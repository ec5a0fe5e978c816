---
status: fixed
---
# cold-hiccup-ends-nodes: five seconds of read errors kept every node from starting again

**Found by** a model that tested disks which refuse reads, as the case `cold-hiccup-ends-nodes`.

**How it showed.** All disks refused reads for 5 s, with more data than memory. Afterwards each node exited with "this node has too little memory", at every start.

**Cause.** An unreadable cold page restarted the node while the errors lasted. That start took the refused note for a lost one, and wrote an empty note over both good copies.
The next start then met [cold-node-needs-its-note](cold-node-needs-its-note.md). The note's mark of a restore and its milestone were gone too.

**Fix.** A small file that the disk has refused counts as one that cannot be written, until the root has registered the process. By then the node has learnt what the file held,
and a block that stays bad is still replaced with no operator. A node may restart meanwhile, and then reads the file again.

**Elsewhere.** The markers and the file of revoked keys were overwritten in the same way, and follow the same rule now.

**Tests.** `a_note_that_cannot_be_read_is_kept_until_the_node_has_learnt_it_again`, and `one_that_cannot_be_read_is_kept_until_the_node_has_learnt_it_again` for markers.

**Cost.** None.
