"""A program of this release with a read-only key attaches to a cluster of 0.4.0, which is then upgraded as the guide says.
It must keep its epoch. In the control it has a program's key."""
from cases.viewers import Viewer, grant
from lab import *


def main(turn):
    use(previous_release())
    cluster = Cluster(3, homes=3).found()
    need(within(60, lambda: cluster.status()["level"] == 3), "0.4.0 did not reach level 3")
    grant(cluster)
    use(PROJECT)
    viewer = Viewer(cluster)
    for node in range(3):
        cluster.kill(node, by=signal.SIGTERM)
        cluster.start(node)
        need(cluster.is_healthy(60), "a node did not come back")
    viewer.keeps_its_epoch_through("upgrade --finish")
