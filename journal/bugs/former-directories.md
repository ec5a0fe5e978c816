---
status: fixed
---
# Directories that a node had left served the past

`former-dir-returns`, `one-boot-without-volumes`, `under-the-mount`, `founded-under-the-mount`, `hidden-and-trusted`, `hidden-beside-give-up`, `hidden-in-a-pair`, `late-volume-stays-empty`.

**Found by** models testing the nodes' recovery and directories, on real processes with bind mounts.

**How it showed.** Each node started once without its volume, or in another `--dir`, and was refilled there. When the directories that they had left came back together, `status` said HEALTHY and a program read 1 where 2 was committed. With one such directory, `status` advised a `give-up` that trusted it.

**Cause.** Nothing recorded that a node had gone on elsewhere. The logs named directories, but were compared only under `trust-disks`. And a node ignored a path that led nowhere, so it stayed under a volume that was mounted above its directory.

**Fix.** [The rule](../../crates/core/replication/recovery.md#directories-that-were-left): the markers name the directory that last served each group, and the logs are always compared. A node restarts when a folder on its path is replaced.

| option | result |
|---|---|
| Write the marker at the start | Every real volume becomes former when all are late. |
| One tenure for the whole node, from its first acknowledgement | The first design. The root admits an empty directory at once, which condemns the volume for homes that were never refilled. Two late volumes, or one with `--replicas 1`, would strand a home. The model shows it. |
| **A tenure for each group, once its replica has caught up** | Chosen. Some directory is always whole, and nothing in a former one has to be rewritten. |
| A former directory holds up an election, as an empty one does | Built first. A pair then needed `give-up` when a volume came back beside a running partner, which had worked by itself. |
| A new tenure at each start, to catch copies | It would refuse directories that were all put back on purpose. The inode tells an original from its copy instead. |

A model that read the fix found two faults around the upgrade, where a directory has no record of its own. The original of one that was copied at the upgrade still counted (`moved-at-upgrade`). And a disk that was replaced after going back to 0.2.0 was condemned by the stale marker (`rollback-condemns-new-disks`).
Such a directory is now former exactly if its logs know of no view after the takeover.
The same model mounted empty volumes faster than the nodes could refill them, which left the root in the new directories and the homes in the old (`mounts-split-the-groups`). A node now stays while a peer of its groups catches up.

**Cost.** A write of the markers for each takeover, and none on a commit's path or at a plain restart. A replaced disk counts only once a marker can be written. Where most directories are former, the cluster waits for the operator.

**What is left.** The logs alone protect where all of a node's markers are lost or hidden with the directory, and where 0.2.0 left the directory and the first upgraded start is in it. They cannot for a single replica, or for directories that name each other: nothing on those machines then differs from an ordinary restart.
[Clones of a whole device, and copies beside a marker that cannot be written](clone-leaves-its-original.md), were closed later.

**Tests.** `former_directories.rs` in the commands' tests, the model `tenures`, the unit tests of `tenure.rs` and `route.rs`, and the cases `hidden-in-a-pair` and `late-volume-stays-empty`.
