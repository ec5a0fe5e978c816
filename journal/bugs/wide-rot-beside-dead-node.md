---
status: fixed
---
# wide-rot-beside-dead-node: beside a dead node, wide rot or long read errors stopped the whole cluster

**Found by** a model that tried to break the fix of [cold-rot-beside-dead-node](cold-rot-beside-dead-node.md), as the case `wide-rot-beside-dead-node`.

**How it showed.** With one node of three dead, 2 MiB of another's checkpoint turned to zeros, or its disk refused reads for 16 s. After 10 s the replica was set aside, and 2 s later its node restarted, which took the root's majority too.

**Cause.** A replica took at most 256 pages from its peers, and was then set aside if its group had three voters, whether those ran or not.

**Fix.** While a voter is away and the others are no quorum, the replica stays a member and keeps reading. It then takes pages up to a quarter of its memory. A fold that meets a bad page reports all the bad ones that it has read ahead, so they are fetched together.

**Test.** `a_replica_that_its_group_needs_outlasts_wide_rot_and_long_read_errors`.

**Cost.** None. With still wider damage the replica cannot fold, so writes wait for the dead node once its memory is full.
