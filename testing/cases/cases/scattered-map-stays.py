"""What a load can build, `destroy` can free.

A load builds a queue of 520 MiB, and allocates another block after each of its leaves. A section then destroys the queue. The control has no other blocks."""
from lab import *

KNOWN = ("scattered-map-stays", "cannot be destroyed")
SHARE = 0.25


def main(turn):
    cluster = Cluster(1, homes=2, space="4GiB", replicas=1).found()
    answer = shell(f"{build_c('scattered-map-stays.c')} {cluster.file} {'among' if FAULT else 'apart'}").strip()
    promise(answer == "HF_OK", f"the queue cannot be destroyed: {answer}")
