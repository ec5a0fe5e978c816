---
status: open
kind: crashes
summary: A copy of a run's folder takes its original's `--disks` and keys, if both folders were made in the same instant, as by `mkdir a b`, and it is put at the original's path. The original is refused while the copy runs.
workaround: Let `cp` make the copy's folder.
tests: [`twin-takes-disks`](../../testing/cases/cases/twin-takes-disks.py)
---
# twin-takes-disks: a copy that was born with its original passes for it (open)

**Found by** a model reading the fix of [remount-looks-copied](remount-looks-copied.md), which made it.

**How it shows.** `mkdir a b`, a run with `--disks` in `a`, and then `cp -a a/. b; mv a aside; mv b a`. The copy goes on from the original's disks, with its keys, where it should found a cluster of its own. The original is refused while it runs. Nothing was seen to be lost.

**Cause.** The same path and time of birth count as the same folder, since an overlay changes the inode.

**Why it is open.** The bug that the fix ended takes only a container's restart, so the fix stays. No other was tried. Looking for the old inode beside the copy would find most such originals.

**Test.** The case `twin-takes-disks`. It is expected to fail.
