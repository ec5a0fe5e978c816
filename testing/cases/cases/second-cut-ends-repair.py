"""One disk is whole but a little behind, and two lack its pages. Its link is cut twice for 3 s while it lends them.
`force` must not give up pages that a disk has. In the control it is cut once."""
import threading
from cases.damaged_disks import checkpointed_cluster, damage, start_salvage
from lab import *

TRIES = 3


def main(turn: int) -> None:
    cluster = checkpointed_cluster(16)
    cluster.kill(0, by=signal.SIGTERM)
    need(all(cluster.put([16 * MIB], 5) == "HF_OK" for _ in range(3)), "the last writes failed")
    cluster.stop_all()
    for node in 1, 2:
        damage(cluster.dir(node), range(4096))
    start_salvage(cluster, "rate 13mbit burst 64k latency 400ms")
    for at in [10, 27] if FAULT else [10]:
        threading.Timer(at, partition, [[0], [1, 2]]).start()
        threading.Timer(at + 3, partition).start()
    done = cluster.command("force --accept-loss", 120)
    promise(done.returncode != 124, "force neither ended nor refused in 120 s")
    promise(done.returncode or "pages are damaged" not in done.stdout, "force gave up pages that an answering disk has")
