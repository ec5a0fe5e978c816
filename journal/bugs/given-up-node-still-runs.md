---
status: fixed
---
# A given-up node and an emptied one made a second root

**How it showed.** By reading: a node that was only cut off is given up. It later meets a partner that has lost its disk, and the two go on as the root.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row L4.

**Cause.** Its log had the third member as dismissed, so it did not wait for the one node that knew better.

**Fix.** Dismissal is removed: see [two-old-disks](two-old-disks.md). Nor does an empty voter count any more: see [old-and-empty](old-and-empty.md).

**Test.** `absentees::a_node_that_was_given_up_and_never_stopped_makes_no_second_root_with_an_empty_one`.

**Cost.** As for those two.
