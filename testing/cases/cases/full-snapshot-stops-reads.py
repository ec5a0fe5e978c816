"""The nodes' disks have btrfs. A snapshot is taken of each, and something else then fills them. Writes may be refused, but reads must go on."""
from contextlib import suppress
from lab import *

SHARE = 0.15
KNOWN = ("full-snapshot-stops-reads", "a new program cannot read")
RACE = True


def main(turn: int) -> None:
    cluster = Cluster(3, homes=6)
    disks = [cluster.dir(node) for node in range(3)]
    for disk in disks:
        shell(f"mkdir {disk} && truncate -s 320M {disk}.img && mkfs.btrfs -q {disk}.img && mount -o loop {disk}.img {disk} && mkdir {disk}/other")
    write_labelled(cluster.found(), 4)
    for disk in disks:
        if FAULT:
            shell(f"btrfs subvolume snapshot {disk} {disk}/other/snapshot")
        attempt("for size in 1M 64k 4k 4k; do dd if=/dev/zero bs=$size >> filler; sync -f .; done", cwd=disk / "other")
    with suppress(Refused):
        for _ in range(12):
            write_labelled(cluster, 4)
    promise(reads_labelled(cluster, 4), "a new program cannot read the data")
