---
status: open
kind: crashes
summary: Snapshots of all volumes are `LOST` when they are restored to new volumes a second time, or from before the upgrade. No data is harmed. New in 0.3.0.
workaround: Follow [the steps](../../docs/operations/failures.md#going-back-to-snapshots) that `status` names, or use backups.
tests: [`second-restore-is-lost`](../../testing/cases/cases/second-restore-is-lost.py)
---
# second-restore-is-lost: snapshots that are restored to new volumes a second time do not serve (open)

**Found by** the model that fixed [cloned-device-returns](clone-leaves-its-original.md). It is that fix's cost: 0.2.0 served them.

**How it shows.** Snapshots of all volumes are restored to new volumes, and serve. When they are restored to further new volumes, `status` says `LOST`. No data is harmed.
Snapshots from under 0.2.0 fare so the first time, if this release has served since.

**Cause.** The marker names a later volume than the directory's own record, and the inode is the one in that record.

**Why it is open.** The original of a clone has the same bytes, inode and marker when it comes back under another name. That one must be refused, or it serves the past in silence, as `renamed-volume-returns` did. Only the operator knows which is meant.
So `status` now leads to [the steps](../../docs/operations/failures.md#going-back-to-snapshots) by which the operator says so.
A model testing the operator's tools found that it did not for snapshots from before the upgrade, and pointed to a salvage alone (`go-back-before-upgrade`). At level 1 a node cannot tell a command of its directory, so `status` now names the steps there for any lost group, with the words to look for in the logs.

**Test.** The case `second-restore-is-lost`. It demands that advice, and that the steps work. Its last demand is expected to fail. Its second try has snapshots from under 0.2.0.
