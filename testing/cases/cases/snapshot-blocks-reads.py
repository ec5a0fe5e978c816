"""The nodes' btrfs disks are snapshotted, and something else then fills them. Writes may be refused, but reads must go on.
In the control there is no snapshot."""
from lab import *

KNOWN = ("snapshot-blocks-reads", "a new program cannot read")
RACE = True


def main(turn):
    cluster = Cluster(3, homes=2)
    disks = [cluster.dir(node) for node in range(3)]
    for disk in disks:
        shell(f"mkdir {disk} && truncate -s 320M {disk}.img && mkfs.btrfs -q {disk}.img && mount -o loop {disk}.img {disk} && mkdir {disk}/other")
    need(cluster.found().put([0], 1) == "HF_OK", "the new cluster did not serve")
    for disk in disks:
        fill = "for size in 1M 64k 4k 4k; do dd if=/dev/zero bs=$size >> filler; sync -f .; done"
        attempt(f"{fill}; {'btrfs subvolume snapshot -r .. snapshot;' * FAULT} {fill}", cwd=disk / "other")
    promise(cluster.get([0]) == [1], "a new program cannot read the data")
