---
status: fixed
---
# Two old disks recovered without the third

**How it showed.** Node 2 of three was down for some seconds, and the other two were snapshotted meanwhile. It returned, and all acknowledged a write. After a power loss the two came back from their snapshots, went on without node 2, and the write was gone. The cluster never healed. This is also `dismissed-two-old-disks`.

**Found by.** The review of `b30b8ef7`, as the case `two-old-disks`. The project's earlier records had a form of it (L1).

**Cause.** A leader *dismissed* a member that was silent for three seconds, and a recovery election did not wait for a dismissed member. Only a disk that was not old could show that it had returned.

**Fix.** Dismissal is removed, with all its special cases. A member counts until it is removed, and a recovery election waits for it until the operator gives it up. Excusing it only beside a replica that kept running is not enough, since a woken twin has kept running.

**Test.** `absentees::two_old_disks_wait_for_the_third`, and the storms of `holdfast-sim --old-disks`.

**Cost.** With one member of three dead and not yet rebuilt elsewhere, a second one's restart waits for the first, or for the operator. The members in a log and on the wire have lost a field.
