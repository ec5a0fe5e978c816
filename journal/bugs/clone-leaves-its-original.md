---
status: fixed
---
# The original of a clone, or of an unmarked copy, served the past

`cloned-device-returns` and `copy-serves-unmarked`, two forms of [directories that were left](former-directories.md).

**Found by** the model that wrote that rule, and a model testing the operator's tools.

**How it showed.** Each node went on from a copy. When all started from the originals again, a program read 1 where 2 was committed.

| form | cause | fix |
|---|---|---|
| The whole device was cloned. | The marker knew a directory by its id and inode, and a clone has both. | It also has the name of the volume. |
| The marker's disk was full or read-only. | A copy counts as whole, and so did not wait for the marker. | Any directory waits, if a marker names another. |

The device's number would have been simpler, but it can change at a reboot, and a clone often gets its original's. A new tenure at each start would refuse snapshots that were all put back on purpose.
A name that changes for another reason makes the directory pass for a copy, which costs one write of the marker.
A model that read the fix found that an original then passed for a copy too (`renamed-volume-returns`). So the name has bits of its own, and a directory that was left is known without them.

**Cost.** A copy does not take over while no marker can be written, and `status` says so. An image that is restored to a new volume a second time looks like a renamed original, and counts as empty.

**What is left** is in [the review of the limits](../runs/limits-reviewed.md). Only images on loop devices were run. The other kinds of name are those of Linux's sysfs.

**Tests.** The case `cloned-device-returns`, `a_partition_is_named_after_its_disk`, and `a_copy_takes_over_only_once_a_marker_can_be_written`.
