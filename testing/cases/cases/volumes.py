"""Three nodes, each on a device of its own. A set of devices goes by one name."""
from lab import *

WORDS = [0, STRIPE]


def mount(cluster: Cluster, device: str) -> None:
    for node in range(3):
        attempt(f"umount {cluster.dir(node)}")
        shell(f"mkdir -p {cluster.dir(node)} && mount -o loop {device}{node} {cluster.dir(node)}")


def restart_on(cluster: Cluster, device: str) -> None:
    mount(cluster, device)
    cluster.start_again(0, 1, 2)


def clone(device: str, to: str) -> None:
    for node in range(3):
        shell(f"cp --sparse=always {device}{node} {to}{node}")


def moved_to_clones(founder: Path = PROJECT) -> Cluster:
    """A stopped cluster. Its words are 1 on the devices `first`, and 2 on their `clone`s, where it last served, under this release."""
    use(founder)
    cluster = Cluster(3, homes=2)
    for node in range(3):
        shell(f"truncate -s 1G first{node} && mkfs.ext4 -q first{node}")
    mount(cluster, "first")
    need(cluster.found().put(WORDS, 1) == "HF_OK", "the new cluster did not serve")
    cluster.stop_all()
    for node in range(3):
        shell(f"umount {cluster.dir(node)}")
    clone("first", "clone")
    mount(cluster, "clone")
    use(PROJECT)
    for node in range(3):
        cluster.start(node)
    promise(cluster.is_healthy(60) and cluster.put(WORDS, 2) == "HF_OK", "the clones do not serve")
    cluster.stop_all()
    return cluster
