"""A load of 4 MB in an empty space of 1 GiB makes a write of no bytes at each block's end. The control's tails have 8 bytes."""
from lab import *


def main(turn):
    cluster = Cluster(1, homes=4, replicas=1, options=["--log-limit", "64MiB"]).found()
    done = attempt(f"timeout 60 {build_c('empty-write-drops-arena.c')} {cluster.file} {int(FAULT)}")
    promise(done.returncode == 0, done.stdout)
