"""Under 0.4.0, `trust-disks off` and a write pass while one node of a home is down. Another is upgraded, and later starts from a copy from
the time of trust, while the third is dark. That is one old disk, so the write must not be lost. In the control it keeps its own disk.
In the second try the cluster has run this release before, and has gone back."""
from lab import *

TRIES = 2


def start(cluster: Cluster, node: int) -> None:
    cluster.start(node)
    need(within(60, lambda: node in cluster.status()["root"]["caught_up"]), "a node did not join the root")


def main(turn: int) -> None:
    use(previous_release())
    cluster = Cluster(5, homes=1).found()
    need(within(60, lambda: cluster.status()["level"] == 3), "0.4.0 did not reach level 3")
    for release in [PROJECT, previous_release()] * turn:
        use(release)
        for node in range(5):
            cluster.kill(node, by=signal.SIGTERM)
            start(cluster, node)
            need(cluster.is_healthy(60), "a node did not come back")
    need(cluster.command("trust-disks on").returncode == 0 and cluster.put([0], 1) == "HF_OK", "the new cluster did not serve")
    old, dark, behind = cluster.status()["homes"][0]["replicas"]
    cluster.kill(old, by=signal.SIGTERM)
    shell(f"cp -a {cluster.dir(old)} copy")
    cluster.start(old)
    need(cluster.is_healthy(60), "the node did not come back")
    cluster.kill(behind)
    cluster.command("trust-disks off", 10)  # It waits for the node that is down.
    need(not cluster.status()["trusts_disks"] and cluster.put([0], 2) == "HF_OK", "trust was not withdrawn")
    use(PROJECT)
    cluster.kill(old, by=signal.SIGTERM)
    start(cluster, old)
    cluster.kill(dark)
    # Meanwhile its last answer expires. Otherwise `old` would stand for election, and a disk that has forgotten that is waited for.
    need(cluster.get([0]) is None, "the home serves with one node")
    start(cluster, behind)
    cluster.kill(old, by=signal.SIGTERM)
    if FAULT:
        shell(f"rm -r {cluster.dir(old)}/* && cp -a copy/. {cluster.dir(old)}")
    start(cluster, old)
    words = cluster.get([0])
    promise(words in ([2], None), f"2 was committed, and a program reads {words}")
    cluster.start(dark)
    words = cluster.is_healthy(60) and cluster.get([0])
    promise(words == [2], f"2 was committed, and with every node back a program reads {words}")
