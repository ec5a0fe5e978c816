# full-snapshot-stops-reads: a full disk that copies on write stops reads too (open)

**Found by** the model that studied [the kinds of full disks](kinds-of-full.md), by reasoning.

**How it shows.** Three btrfs disks got a snapshot each, and were then filled. Half of the homes had no leader, and a new program could not read. ZFS was not tried.

**Cause.** Elections and epochs are logged in room that the log has set aside. After a snapshot, overwriting that takes new room.

**Why it is open.** Deleting a spare file frees nothing either, since the snapshot holds it. Only the file system's own quotas can keep room. Nothing was built.

**Test.** The case `full-snapshot-stops-reads`. It is expected to fail.
