"""Each node is moved to a clone of its whole device, and serves from there. Later all start on the first devices again.
What was committed in between must be there, or the cluster must refuse until they are back on the clones. In the control they stay there."""
from lab import *

WORDS = [0, STRIPE]


def mount(cluster, device):
    for node in range(3):
        attempt(f"umount {cluster.dir(node)}")
        shell(f"mkdir -p {cluster.dir(node)} && mount -o loop {device}{node} {cluster.dir(node)}")


def restart_on(cluster, device):
    mount(cluster, device)
    cluster.start_again(0, 1, 2)


def main(turn):
    cluster = Cluster(3, homes=2)
    for node in range(3):
        shell(f"truncate -s 1G first{node} && mkfs.ext4 -q first{node}")
    mount(cluster, "first")
    need(cluster.found().put(WORDS, 1) == "HF_OK", "the new cluster did not serve")
    cluster.stop_all()
    for node in range(3):
        shell(f"umount {cluster.dir(node)} && cp --sparse=always first{node} clone{node}")
    restart_on(cluster, "clone")
    promise(cluster.is_healthy(60) and cluster.put(WORDS, 2) == "HF_OK", "the clones do not serve")
    cluster.stop_all()
    if FAULT:
        restart_on(cluster, "first")
        words = cluster.get(WORDS)
        promise(words in ([2, 2], None), f"2 was committed, and a program reads {words}")
        cluster.stop_all()
    restart_on(cluster, "clone")
    promise(cluster.is_healthy(60) and cluster.get(WORDS) == [2, 2], "the clones no longer serve")
