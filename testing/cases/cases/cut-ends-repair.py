"""Two disks lack the same pages, and the third has those but lacks others. In the salvage the third is cut off from the two, but answers the
operator. The root keeps its majority. `force` must not give up pages that a disk has. In the second try the third is whole,
and is paused for 17 s. In the control nothing goes wrong."""
import threading
from cases.damaged_disks import MIBS, answering, damage, is_checkpointed
from lab import *

TRIES, LIMIT_S = 2, 600


def main(turn: int) -> None:
    cluster = Cluster(3, homes=1, options=["--log-limit", "16MiB"]).found()
    write_labelled(cluster, MIBS)
    with Space(cluster.file, 20_000) as space:
        for _ in range(200):  # until only checkpoints have that data
            space.write([MIBS * MIB], os.urandom(MIB))
    need(within(60, lambda: all(is_checkpointed(cluster.dir(node)) for node in range(3))), "the logs still have the data")
    cluster.stop_all()
    lacked = range(MIBS * MIB // PAGE if turn else 10_000)
    for node, pages in enumerate([[] if turn else range(10_000, 20_000), lacked, lacked]):
        damage(cluster.dir(node), pages)
    cluster.command("force --out salvage.toml")
    os.mkdir("spare")
    cluster.file, cluster.options = "salvage.toml", ["--copy-to", "spare"]
    for node in range(3):
        shell(f"{' '.join(on(node))} tc qdisc add dev eth0 root tbf rate 100mbit burst 256k latency 100ms")
        cluster.start(node)
    need(within(120, lambda: answering(cluster) == [0, 1, 2]), "the salvage's nodes did not start")
    need(within(30, lambda: cluster.status()["root"]["leader"] is not None), "the root has no leader")
    if FAULT and turn:
        threading.Timer(1, cluster.send, [signal.SIGSTOP, 0]).start()
        threading.Timer(18, cluster.send, [signal.SIGCONT, 0]).start()
    elif FAULT:
        partition([0], [1, 2])
    done = cluster.command("force --accept-loss", 200)
    lost = re.findall(r"(\d+) of its pages are damaged", done.stdout)
    promise(done.returncode or not lost, f"force gave up pages that an answering disk has: {lost}")
    if done.returncode:
        refusals = "Mend their link|do not answer|the root has no leader" if turn else "Mend their link"
        promise(re.search(refusals, done.stdout), f"force failed: {done.stdout}")
        partition()
        need(within(120, lambda: answering(cluster) == [0, 1, 2]), "the paused node did not return")
        done = cluster.command("force --accept-loss", 200)
        promise(not done.returncode and "pages are damaged" not in done.stdout, f"once the link was mended: {done}")
