---
status: fixed
---
# two-pass-rsync-loses: a folder of `up` that was copied in two passes lacked its last commits

**Found by** a model testing the operator's tools.

**How it showed.** `rsync -a --delete` while the cluster runs, a commit, `holdfast down`, and the same line again. The copy started, was healthy, and lacked that commit. 0.2.0 had it too.

**Cause.** Logs and the records of their ends are written in place. `rsync` skips a file whose size and second have not changed, so it misses a write in the same second as the last one that it copied. The second pass deleted `in-use`, the only sign of a torn copy.

**Fix.** Once its nodes have ended, `up` waits for a second, gives each of their files the present time, and only then deletes `in-use`. A time in the future would save the wait, but a quick restart could reach it again.

**Cost.** Stopping takes a second longer, and the second pass reads all the data.

**Not covered.** The directory of a node that runs by itself. A torn copy of that is a damaged or old disk, so copy it with `--checksum`, or only while it is stopped.

**Since replaced** by the digests of [stopped-together-rsync-skips](stopped-together-rsync-skips.md), which has the tests. A pass that skips a file is now refused.
