---
status: fixed
---
# trust-outlives-withdrawal: a copy was trusted after `trust-disks off`

**Found by** a model reading the journal.

**How it showed.** Node 2 missed the withdrawal and a write. Node 0 started from a copy that was taken while disks were trusted, and node 1 stayed dark. The two elected a leader, and the write was gone. That is one old disk, which a group must bear again once the promise is withdrawn.

**Cause.** Only a replica's own log said whether its disk was trusted, and that went back with the copy.

**Fix.** The note has the setting as the node last saw it, and so has the marker. A disk is not trusted if they know of a withdrawal after its log's last change of members.

**Cost.** A last field in the note and the marker, which older releases ignore. A machine that goes back with its marker is [as it was at the time](../runs/limits-reviewed.md), and still trusts its disk.

**Tests.** `trust::nor_does_a_copy_from_before_the_withdrawal`, and `it_tells_an_old_directory_that_trust_was_withdrawn`.
