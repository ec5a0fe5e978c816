"""One disk is whole, and two lack its pages. Its link is cut for 2 s in every 5, so the fetches keep beginning anew.
`force` must end, and give up no page. In the control nothing is cut."""
import threading
from cases.damaged_disks import checkpointed_cluster, damage, start_salvage
from lab import *

LIMIT_S = 600


def cut_again_and_again() -> None:
    while True:
        time.sleep(3)
        partition([0], [1, 2])
        time.sleep(2)
        partition()


def main(turn: int) -> None:
    cluster = checkpointed_cluster(16)
    cluster.kill(0, by=signal.SIGTERM)
    need(all(cluster.put([16 * MIB], 5) == "HF_OK" for _ in range(3)), "the last writes failed")
    cluster.stop_all()
    for node in 1, 2:
        damage(cluster.dir(node), range(4096))
    start_salvage(cluster, "rate 13mbit burst 64k latency 400ms")
    if FAULT:
        threading.Thread(target=cut_again_and_again, daemon=True).start()
    done = cluster.command("force --accept-loss", 200)
    promise(done.returncode != 124, "force neither ended nor refused in 200 s")
    promise(done.returncode or "pages are damaged" not in done.stdout, "force gave up pages that an answering disk has")
