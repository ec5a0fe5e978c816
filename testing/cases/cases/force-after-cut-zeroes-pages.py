"""Three disks are damaged, but every page is intact on one. While `force` waits for the repair, the salvage's nodes are cut apart for 10 s.
If it refuses, it is run again. The backup must have every page. In the control there is no cut."""
import threading
from cases.damaged_disks import MIBS, answering, damage, is_checkpointed
from lab import *

LIMIT_S = 600


def main(turn: int) -> None:
    cluster = Cluster(3, homes=1, options=["--log-limit", "16MiB"]).found()
    write_labelled(cluster, MIBS)
    with Space(cluster.file, 20_000) as space:
        for _ in range(200):  # until only checkpoints have that data
            space.write([MIBS * MIB], os.urandom(MIB))
    need(within(60, lambda: all(is_checkpointed(cluster.dir(node)) for node in range(3))), "the logs still have the data")
    cluster.stop_all()
    for node in range(3):
        damage(cluster.dir(node), range(node * 10000, (node + 1) * 10000))
    cluster.command("force --out salvage.toml")
    os.mkdir("spare")
    cluster.file, cluster.options = "salvage.toml", ["--copy-to", "spare"]
    for node in range(3):
        shell(f"{' '.join(on(node))} tc qdisc add dev eth0 root tbf rate 100mbit burst 256k latency 100ms")
        cluster.start(node)
    need(within(120, lambda: answering(cluster) == [0, 1, 2], every=0.5), "the salvage's nodes did not start")
    need(within(30, lambda: cluster.status()["root"]["leader"] is not None), "the root has no leader")
    healing = threading.Timer(11 * FAULT, partition)
    healing.start()
    if FAULT:
        threading.Timer(1, partition, [range(3), range(3)]).start()
    done = cluster.command("force --accept-loss", 120)
    healing.join()
    if done.returncode:
        time.sleep(3)
        done = cluster.command("force --accept-loss", 120)
    cluster.command("status --wait 60", 70)
    for node in range(3):
        shell(f"{' '.join(on(node))} tc qdisc del dev eth0 root")
    need(cluster.command("backup --out backup").returncode == 0, "the backup failed")
    cluster.kill(0, 1, 2)
    new = Cluster(3, homes=1, name="new").found()
    need(new.command("restore --from backup --accept-loss").returncode == 0, "the restore failed")
    need(reads_labelled(new, MIBS), "the new cluster does not answer")
