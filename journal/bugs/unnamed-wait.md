---
status: fixed
---
# `status` named no node, or one whose giving up could not help

**How it showed.** After a power loss the root waited for the operator's word on one disk, and `status` named nobody. A former member had mended its damaged replica from the members, and so had their log. The storms found it: seed 1056, and `--upheavals` 7102092.
And beside two damaged disks of three, `status` advised giving up the dark third, which alone could mend them. It went on advising that after the word.

**Found by.** A second reader of the fixes to recovery elections, by the simulator's storms and by following `status`.

**Cause.** `status` asks the replica with the best log what its group needs. A former member does not stand, and so needs nothing. And a replica that is being mended tells nobody that it is blank while a peer is away.

**Fix.** A former member's log counts only as far as its removal, and a member wins a tie. A replica that still lacks pages or entries does not count among the whole disks, so the dark node is named as one that must be started.

**Test.** `absentees::a_former_member_with_the_same_log_does_not_hide_whom_the_root_waits_for` and `a_dark_node_beside_two_unreadable_disks_is_needed_and_not_to_be_given_up`.

**Cost.** None.
