---
status: fixed
---
# point-of-two-pasts: after going back to before an upgrade, a backup added to the other past

**Found by** a model that tested the operator's tools of 0.4.0 from outside.

**How it showed.** The operator finished an upgrade, took a point, went back to snapshots from before, finished the upgrade again, and backed up into the same folder. That point restored with the writes of the past that was given up, and without those of its own cluster.

**Cause.** The root drew no timeline when it raised the level, so both pasts had none, and the same last order.

**Fix.** A point is added to only while [most voters of every group are the same incarnations](../decisions/backup-pasts.md). Going back restarts them all. That page has the cost.

**Tests.** The simulator's [`backup_pasts`](../../testing/sim/tests/suite/backup_pasts.rs), and `folder-of-last-release` for the chains that 0.4.0 has left.
