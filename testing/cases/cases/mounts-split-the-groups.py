"""Empty volumes are mounted above the directories of three running nodes, 4 s apart, which is less than a refill takes.
The operator then stops all, unmounts the volumes and starts again. No file is lost and no program has written meanwhile,
so the cluster must serve with its volumes or without them. In the control each node is refilled before the next mount."""
from lab import *

MIBS = 32


def main(turn):
    cluster, nodes = Cluster(3, homes=3), range(3)
    for node in nodes:
        cluster.lines[node] = [*on(node), HOLDFAST, "node", "--cluster", cluster.file, "--id", str(node), "--dir", cluster.dir(node) / f"node{node}"]
    cluster.start_again(*nodes)
    need(cluster.is_healthy(), "the new cluster did not become healthy")
    write_labelled(cluster, MIBS)
    # Narrow links stand in for much data.
    for node in nodes if FAULT else ():
        shell(f"tc qdisc add dev m{node} root tbf rate 20mbit burst 64k latency 20ms")
    for node in nodes:
        shell(f"mkdir volume{node} && mount --bind volume{node} {cluster.dir(node)}")
        time.sleep(4)
        need(FAULT or cluster.is_healthy(60), "a volume was not refilled")
    for node in nodes if FAULT else ():
        shell(f"tc qdisc del dev m{node} root")
    if cluster.is_healthy(60) and within(60, lambda: reads_labelled(cluster, MIBS)):
        return
    mounted = cluster.command("status").stdout.partition(".")[0]
    cluster.stop_all()
    for node in nodes:
        shell(f"umount {cluster.dir(node)}")
    cluster.start_again(*nodes)
    cluster.is_healthy(60)
    unmounted = cluster.command("status").stdout.partition(".")[0]
    promise(reads_labelled(cluster, MIBS), f"With the volumes, {mounted}. Without them, {unmounted}")
