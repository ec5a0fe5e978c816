"""One disk of three is gone, and the other two have damage in different pages, so every page is intact somewhere. The operator follows the guide
to a salvage. The narrow link stands for a large home. The backup must have every page. Without the trigger the root is forced on first, by itself,
and the homes get time to repair each other."""
from cases.damaged_disks import MIBS, answering, damage, is_checkpointed
from lab import *

LIMIT_S = 240


def main(turn):
    cluster = Cluster(3, homes=1, options=["--log-limit", "16MiB"]).found()
    write_labelled(cluster, MIBS)
    with Space(cluster.file, 20_000) as space:
        for _ in range(200):  # until only checkpoints have that data
            space.write([MIBS * MIB], os.urandom(MIB))
    need(within(60, lambda: all(is_checkpointed(cluster.dir(node)) for node in (1, 2))), "the logs still have the data")
    cluster.stop_all()
    damage(cluster.dir(1), range(0, 16000))
    damage(cluster.dir(2), range(16384, 32384))

    cluster.command("force --out salvage.toml")
    os.mkdir("spare")
    cluster.file, cluster.options = "salvage.toml", ["--copy-to", "spare"]
    for node in 1, 2:
        shell(f"{' '.join(on(node))} tc qdisc add dev eth0 root tbf rate 100mbit burst 256k latency 100ms")
        cluster.start(node)
    need(within(120, lambda: answering(cluster) == [1, 2], every=0.5), "the salvage's nodes did not start")
    if not FAULT:
        cluster.command("force --root --without 0 --accept-loss")
        need(within(90, lambda: "seeks" not in cluster.command("status").stdout, every=3), "the repair did not end")
    words = cluster.command("force --without 0 --accept-loss", 120).stdout
    for node in 1, 2:
        shell(f"{' '.join(on(node))} tc qdisc del dev eth0 root")
    need(cluster.command("backup --out backup").returncode == 0, "the backup failed")
    cluster.kill(1, 2)

    new = Cluster(3, homes=1, name="new").found()
    need(new.command("restore --from backup --accept-loss").returncode == 0, "the restore failed")
    say(re.findall(r"\d+ of its pages are damaged[^.]*", words))
    need(reads_labelled(new, MIBS), "the new cluster does not answer")
