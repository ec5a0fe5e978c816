---
status: fixed
---
# A pair's root never asked its emptied partner

**How it showed.** A cluster with two replicas shrank to nodes 2 and 3. Node 3 restarted with an empty directory, and the root never had a leader again.

**Found by.** The review of `b30b8ef7`, as the case `unasked-partner`.

**Cause.** Node 3's cluster file did not name it for the root, so it started no replica and said nothing. Node 2 had last heard it as admitted, so it stood in ordinary elections for ever, and never probed.

**Fix.** A replica probes whenever it has stood several times in vain.

**Test.** `absentees::a_partner_that_has_lost_its_replica_is_probed`.

**Cost.** A replica that is cut off sends probes as well as requests for votes.
