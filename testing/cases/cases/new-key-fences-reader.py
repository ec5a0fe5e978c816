"""A program's read-only key is changed as the guide says. It must keep its epoch. In the control it has a program's key."""
from cases.viewers import Viewer, grant
from lab import *

KNOWN = ("new-key-fences-reader", "the reader lost its epoch")
RACE = True  # On a crowded machine the fence may come after the wait.


def main(turn: int) -> None:
    cluster = Cluster(3, homes=3).found()
    first = grant(cluster)
    viewer = Viewer(cluster)
    grant(cluster)
    viewer.keeps_its_epoch_through(f"revoke {first}")
