---
status: fixed
---
# give-up-keeps-chain: a point kept the commits that `give-up` had lost

**Found by** a model that tested the operator's tools of 0.4.0 from outside.

**How it showed.** A node that ran with an empty directory was given up beside two old disks. The next point restored as [2, 3], where the cluster held [1, 3].

**Cause.** A chain ended at an order of the operator's, and the word on a node that runs is no order.

**Fix.** The chain ends at [the recovery election itself](../decisions/backup-pasts.md), whatever led to it. That page has the cost.

**Test.** `points_follow_a_home_back_when_its_last_good_disk_is_given_up`, with the node dark and with it running.
