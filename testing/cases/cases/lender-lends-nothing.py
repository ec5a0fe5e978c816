"""A salvage has one replica, with a flipped bit on its disk. The guide says to start another of the home's nodes, and to wait until
`status` shows no damage. That must come about. Without the trigger the root is forced on first, which the guide does not say."""
from lab import *


def has_last_page(folder: Path) -> bool:
    return any(b"<kept 0000511>" in data for _, data in files_in(folder))


def main(turn: int) -> None:
    cluster = Cluster(3, homes=1).found()
    write_labelled(cluster, 2)
    need(within(60, lambda: has_last_page(cluster.dir(0)) and has_last_page(cluster.dir(1))), "the replicas have not caught up")
    need(cluster.put([4 * MIB], 1) == "HF_OK", "the last write failed")
    cluster.stop_all()
    flip_a_bit(cluster.dir(0), 300)

    cluster.command("force --out salvage.toml")
    os.mkdir("spare")
    cluster.file, cluster.options = "salvage.toml", ["--copy-to", "spare"]
    cluster.start(0)
    need(within(60, lambda: "seeks" in cluster.command("status").stdout, every=1), "the damage was not noticed")
    if not FAULT:
        cluster.command("force --root --without 1,2 --accept-loss")
    cluster.start(1)
    promise(within(60, lambda: "seeks" not in cluster.command("status").stdout, every=1), "the second node has lent nothing")
