---
status: open
kind: crashes
summary: On btrfs under a snapshot, and probably on ZFS, full disks stop reads too.
workaround: Make room, or take no snapshots of that volume.
tests: [`snapshot-blocks-reads`](../../testing/cases/cases/snapshot-blocks-reads.py)
---
# snapshot-blocks-reads: full disks under a snapshot stop reads too (open)

**Found by** the model that wrote [the rules for full disks](../decisions/kinds-of-full.md), by reasoning. It has since been run on btrfs, and not on ZFS.

**How it shows.** All three disks are full, and have just been snapshotted. Or they were snapshotted first and filled afterwards, which left half of the homes with no leader. A new program cannot read. Nothing is lost, and the cluster serves again once there is room.

**Cause.** A new program needs a log entry for its epoch, and so does an election. A full disk takes that in a segment that it already has, but after a snapshot each overwritten block needs a new one.

**Why it is open.** No file can hold room in reserve, since the snapshot keeps its blocks when it is deleted. One that is made after the snapshot comes too late on a disk that is full by then.
So it takes readers that need no entry: no epoch, and no new ceiling. That changes the protocol, and was not tried.

**Test.** The case `snapshot-blocks-reads`, which is expected to fail. Its two tries take the two orders.
