"""The nodes' btrfs disks are snapshotted, and something else fills them, before or afterwards. Writes may be refused, but reads must go on.
In the control there is no snapshot."""
from contextlib import suppress
from lab import *

TRIES = 2
SHARE = 0.15
KNOWN = ("snapshot-blocks-reads", "a new program cannot read")
RACE = True


def main(turn):
    is_filled_later = turn % 2
    cluster = Cluster(3, homes=6 if is_filled_later else 2)
    disks = [cluster.dir(node) for node in range(3)]
    for disk in disks:
        shell(f"mkdir {disk} && truncate -s 320M {disk}.img && mkfs.btrfs -q {disk}.img && mount -o loop {disk}.img {disk} && mkdir {disk}/other")
    write_labelled(cluster.found(), 4)
    for disk in disks:
        fill = "for size in 1M 64k 4k 4k; do dd if=/dev/zero bs=$size >> filler; sync -f .; done;"
        attempt(f"{'' if is_filled_later else fill} {'btrfs subvolume snapshot -r .. snapshot;' * FAULT} {fill}", cwd=disk / "other")
    with suppress(Refused):
        for _ in range(12 * is_filled_later):
            write_labelled(cluster, 4)
    promise(reads_labelled(cluster, 4), "a new program cannot read the data")
