"""A new cluster's nodes start together, and one of them is of 0.4.0. Each try has another one. The cluster must serve, and be upgraded as any
other. In the control all are of this release."""
from lab import *

TRIES = 3


def main(older: int) -> None:
    cluster = Cluster(3, homes=3)
    for node in range(3):
        use(previous_release() if node == older and FAULT else PROJECT)
        cluster.start(node)
    use(PROJECT)
    promise(cluster.is_healthy(30), f"the cluster does not serve, and these nodes have ended: {cluster.exited()}")
    promise(cluster.put([0], 1) == "HF_OK", "it refuses a write")
    cluster.kill(older, by=signal.SIGTERM)
    cluster.start(older)
    promise(cluster.is_healthy(60) and cluster.command("upgrade --finish").returncode == 0 and cluster.get([0]) == [1], "it cannot be upgraded")
