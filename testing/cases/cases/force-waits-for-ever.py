"""Every disk lacks the same pages, which were written in part after the checkpoint, so a vain fetch carries something.
One node dies while `force` waits. It must end, with a refusal. In the control no node dies."""
import threading
from cases.damaged_disks import checkpointed_cluster, damage, start_salvage
from lab import *

LIMIT_S = 600


def main(turn: int) -> None:
    cluster = checkpointed_cluster(16)
    with Space(cluster.file, 20_000) as space:
        for page in range(1000):
            space.write([page * PAGE + 104], os.urandom(2000))
    cluster.stop_all()
    for node in range(3):
        damage(cluster.dir(node), range(1000))
    start_salvage(cluster, "rate 50mbit burst 64k latency 100ms")
    if FAULT:
        threading.Timer(3, cluster.kill, [0]).start()
    done = cluster.command("force --accept-loss", 200)
    promise(done.returncode != 124, "force neither ended nor refused in 200 s")
