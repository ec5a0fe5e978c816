---
status: limit
kind: old-machines
summary: A confirmed write is gone, if two disks of three come back from before it and the third was behind.
workaround: Start at most one node of a group from an image.
tests: [`two_old_disks_and_one_that_was_behind_lose_no_write`](../../testing/sim/tests/suite/limits.rs)
---
# every-copy-is-old: two old disks, and a third that was behind (open)

**How it shows.** Node 2 is away while nodes 0 and 1 confirm a write. Both come back with disks from before that write, and node 2 with its own. The group goes on, and the write is gone. The list of known faults has this as `two-old-disks`, which is also the name of [a case that is fixed](two-old-disks.md).

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row L6.

**Cause.** No disk has the write, or any sign of it.

**Why no fix can exist.** Take a second run, in which all lose power at the moment when the two copies were made. The three nodes start with the same bytes, and hear the same from each other. Nothing was lost in that run, and a cluster must come back from a power loss by itself.
A record of each commit on yet another disk would only be one more disk to go back.
Where the markers do not go back, as in the test, such a record in them would catch many cases. That was [not built](lone-root-old-disk.md).

**Test.** In `testing/sim/tests/suite/limits.rs`: `two_old_disks_and_one_that_was_behind_lose_no_write`, marked as expected to fail, and `three_go_on_after_a_power_loss_that_found_one_behind`, which demands the progress.

**How to avoid it.** Never start more than one node of a group from a snapshot of its disk. Restore a backup into a new cluster instead.
