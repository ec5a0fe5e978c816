"""Allocations work up to the free space, and a load takes any free stretches of 64 KiB or more.

Half of a space of 400 MiB is free, in stretches of 64 KiB. A load allocates 130 MiB in blocks of 1 KiB. In the control the stretches have 256 KiB."""
from lab import *

KNOWN = ("load-runs-out-of-arenas", "the load ended as HF_NO_SPACE")


def main(turn):
    cluster = Cluster(1, homes=1, space="400MiB", replicas=1).found()
    status, mibs, *words = shell(f"{build_c('load-runs-out-of-arenas.c')} {cluster.file} {64 if FAULT else 256}").split()
    promise(status == "HF_OK", f"with 200 MiB free, the load ended as {status} after {mibs} MiB: {' '.join(words)}")
