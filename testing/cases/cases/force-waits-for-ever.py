"""Every disk lacks the same pages, which were written in part after the checkpoint, so a vain fetch carries something.
One node dies while `force` waits. It must end, with a refusal. In the control no node dies."""
import threading
from contextlib import suppress
from cases.damaged_disks import answering, damage
from lab import *

LIMIT_S = 600


def is_logged(folder: Path) -> bool:
    with suppress(FileNotFoundError):
        return any(b"<kept " in data for path, data in files_in(folder) if not path.name.startswith("checkpoint"))
    return True


def main(turn: int) -> None:
    cluster = Cluster(3, homes=1, options=["--log-limit", "16MiB"]).found()
    write_labelled(cluster, 16)
    with Space(cluster.file, 20_000) as space:
        for _ in range(200):  # until only checkpoints have that data
            space.write([16 * MIB], os.urandom(MIB))
        need(within(60, lambda: not any(is_logged(cluster.dir(node)) for node in range(3))), "the logs still have the data")
        for page in range(1000):
            space.write([page * PAGE + 104], os.urandom(2000))
    cluster.stop_all()
    for node in range(3):
        damage(cluster.dir(node), range(1000))
    cluster.command("force --out salvage.toml")
    os.mkdir("spare")
    cluster.file, cluster.options = "salvage.toml", ["--copy-to", "spare"]
    for node in range(3):
        shell(f"{' '.join(on(node))} tc qdisc add dev eth0 root tbf rate 50mbit burst 64k latency 100ms")
        cluster.start(node)
    need(within(120, lambda: answering(cluster) == [0, 1, 2]), "the salvage's nodes did not start")
    if FAULT:
        threading.Timer(3, cluster.kill, [0]).start()
    done = cluster.command("force --accept-loss", 200)
    promise(done.returncode != 124, "force neither ended nor refused in 200 s")
