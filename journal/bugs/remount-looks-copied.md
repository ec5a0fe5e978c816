---
status: fixed
---
# remount-looks-copied: a folder on an overlay was taken for a copy of itself

**Found by** a model testing the operator's tools. 0.2.0 did not have it.

**How it showed.** `up` or `run` was killed in a container whose overlay has its layers on two file systems. After the next mount, each refused its own folder as a copy that may be torn. Nothing was lost.

**Cause.** A folder was known by its inode and its time of birth, and such an overlay numbers its folders afresh at each mount.

**Fix.** The same path and time of birth are enough. The time alone is not, since folders that are made together can share it. Nor is an intact seal at that path, since `cp -al` keeps one.

A reader of that fix showed that a stopped folder which was also renamed got new keys, if the mount had its old number. `up` now takes an equal time of birth for a possible move.

**Cost.** [twin-takes-disks](twin-takes-disks.md).

**What cannot be told.** On a file system that keeps neither inodes nor times of birth, a remount is just like a copy that was put back. So it is if a folder that was not stopped in order is renamed as well. The refusal then names the way on.

**Tests.** The case `remount-looks-copied`, and `a_folder_that_has_only_its_time_of_birth_may_have_been_moved`.
