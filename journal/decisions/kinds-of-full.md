# Two more ways for a disk to be full

**The problem.** With all three disks full, ext4 refuses writes and serves reads. With btrfs a new program could read nothing, and with no free inode that happened in about one run of three.

Reads need a few log entries: a new program's epoch, and the ceilings. On a full disk those go into the spare segments, which large entries must leave alone. That rests on two assumptions.

| assumption | broken by | what followed |
|---|---|---|
| Overwriting a block takes no room. | btrfs, which copies on write | The end record is overwritten at each flush, so the log stood still. |
| A disk with free bytes can make a new segment. | no free inode | The node took on large entries until the spares were gone, and the small ones queued behind them. |

## Options
| option | result |
|---|---|
| Keep a file of ballast, and delete it when a write fails | Not built. It would serve any file system, but whatever filled the disk takes that room too, and each flush uses more of it. |
| Name the supported file systems | No fix, and btrfs is the default of several distributions. |
| Have btrfs overwrite in place | Chosen. It gives up the file system's checksums for these files, which have their own. |
| Count a failed creation as a full disk | Not built. The node learns of it only when one spare is gone, and may have taken on more than the other holds. |
| Count scarce inodes as scarce bytes | Chosen. Below 1,024, each is good for one smallest segment. That many segments hold more than a node lets wait for its disk, so no other rule had to change. |

Only an empty file can be marked. Segments and checkpoints from an earlier release, or from a copy, are replaced as the log goes on, but the two slots of the end record last as long as the log. So a start copies those once.

Nothing is added to a commit's path: one `fstatfs` for each new file, and a comparison of figures that were read already.

## What is left
By reasoning, and not tried:
- ZFS cannot overwrite in place, and btrfs cannot for the first write after a snapshot. Reads then wait for room.
- A user's quota does not show in `statvfs`, so the node learns of it as late as it did of the inodes.
