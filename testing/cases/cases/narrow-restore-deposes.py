"""Every machine sends at 8 Mbit/s, and 6 MiB are restored. That takes the links about 12 s, and must not take ten times as long."""
from lab import *

MIBS = 6


def main(turn: int) -> None:
    old = Cluster(3, homes=3, name="old").found()
    write_labelled(old, MIBS)
    need(old.command("backup --out backup").returncode == 0, "the backup failed")
    old.kill(0, 1, 2)
    cluster = Cluster(3, homes=3).found()
    for host in (0, 1, 2, 9) * FAULT:
        shell(f"{' '.join(on(host))} tc qdisc add dev eth0 root tbf rate 8mbit burst 32k latency 400ms")
    code = cluster.begin_restore("timeout", "120", *on(9)).wait()
    promise(code == 0, f"the restore ended with {code}, in the root's term {cluster.status()['root']['term']}")
