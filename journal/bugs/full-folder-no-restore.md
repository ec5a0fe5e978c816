---
status: fixed
---
# full-folder-no-restore: a point on a full volume could not be restored into another shape

**Found by** a model that tried public reports and outside assumptions on 0.4.0.

**How it showed.** The restore failed with "No space left on device", and no path, although `TMPDIR` had room.

**Cause.** Its temporary files went beside the backup if an empty file could be made there.

**Fix.** They go to `TMPDIR` if that is set, and otherwise beside the backup. If that fails, the other place is tried, and an error names both. The cost is the wasted first attempt.

**Tests.** The case `full-folder-no-restore`.
