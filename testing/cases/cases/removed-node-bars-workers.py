"""`backup --to` works after a node has been removed.

The trigger: one file was granted for several nodes, and the first of those is removed. The control removes the last."""
from lab import *

WORDS = [nth * STRIPE for nth in range(4)]


def main(turn):
    cluster, leaver = Cluster(4, homes=4), 0 if FAULT else 3
    need(cluster.command("grant node --id 0,1,2,3 --out nodes.toml").returncode == 0, "the grant failed")
    for id in range(4):
        cluster.lines[id] = [*on(id), HOLDFAST, "node", "--cluster", "nodes.toml", "--id", str(id), "--dir", cluster.dir(id)]
    cluster.start_again(0, 1, 2, 3)
    need(cluster.is_healthy() and cluster.put(WORDS, 1) == "HF_OK", "the cluster does not serve")
    need(cluster.command(f"remove --id {leaver}").returncode == 0, "the removal failed")
    cluster.kill(leaver)
    need(cluster.is_healthy(), "the cluster is not healthy")
    done = cluster.command("backup --to backups", 200)
    promise(done.returncode == 0, f"no backup of a healthy cluster: ... {last_line(done.stdout)[-200:]}")
    for line in "status", "backup --out file":
        done = attempt(f"'{HOLDFAST}' {line} --cluster nodes.toml")
        promise(done.returncode == 0, f"the nodes' file is no good for `{line}`: {last_line(done.stdout)[-200:]}")
