"""A program's read-only key is changed twice, as the guide says. It must keep its epoch, also once all nodes have restarted.
The second try has cells. In the control it has a program's key."""
from cases.viewers import Viewer, grant
from lab import *

TRIES = 2


def main(turn: int) -> None:
    cluster = Cluster(4, homes=3)
    shell(f"rm c.toml && '{HOLDFAST}' init --nodes {','.join(cluster.addresses)} --homes 3 --space 1GiB --cells {2 * turn} --out c.toml")
    key = grant(cluster.found())
    viewer = Viewer(cluster)
    for _ in range(2):
        former, key = key, grant(cluster)
        viewer.keeps_its_epoch_through(f"revoke {former}")
        need(cluster.command("restart", 120).returncode == 0, "the nodes did not restart")
