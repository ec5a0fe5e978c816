"""Each node is started by `cd /data && holdfast node --dir node`, and its volume is mounted on /data a little later. Node 0 starts a folder further down.
A node follows a mount above its directory, so after a reboot with the volumes in place the data must be there. The control gives the whole path."""
from lab import *

WORDS = [0, STRIPE, 2 * STRIPE]


def main(turn):
    cluster, here = Cluster(3, homes=3), Path.cwd()
    for id in range(3):
        shell(f"mkdir -p data{id}/below volume{id}")
        dir = "node" if FAULT else here / f"data{id}/node"
        cluster.lines[id] = [*on(id), "env", "-C", f"data{id}" if id else "data0/below", HOLDFAST, "node", "--cluster", here / cluster.file, "--id", str(id), "--dir", dir]
    cluster.start_again(0, 1, 2)
    need(cluster.is_healthy(60), "the cluster did not start")
    for id in range(3):
        shell(f"mount --bind volume{id} data{id}")
        within(60, lambda: os.listdir(f"volume{id}"))
        time.sleep(1)
        need(cluster.is_healthy(60), "the cluster did not bear a mount")
    need(cluster.put(WORDS, 1) == "HF_OK", "the write failed")
    cluster.kill(0, 1, 2)
    cluster.start_again(0, 1, 2)
    cluster.is_healthy(60)
    verdict = cluster.command("status").stdout.partition(".")[0]
    promise(cluster.get(WORDS) == [1] * 3, f"the nodes kept all data beneath their mounts, and after a restart: {verdict}")
