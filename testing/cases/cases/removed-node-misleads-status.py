"""Nodes 1 and 0 are removed, and node 1 is added again. Node 0 still runs, and tells whoever dials it that node 1 was removed.
`status` must not repeat that. In the control node 0 is stopped."""
from lab import *


def start_granted(cluster: Cluster, node: int) -> None:
    need(cluster.command(f"grant node --id {node} --out node{node}.toml").returncode == 0, "the grant failed")
    operators, cluster.file = cluster.file, f"node{node}.toml"
    cluster.start(node)
    cluster.file = operators


def main(turn: int) -> None:
    cluster = Cluster(5, homes=3)
    for node in range(5):
        start_granted(cluster, node)
    need(cluster.is_healthy(60), "the cluster did not start")
    need(not any(cluster.command(f"remove --id {node}", 120).returncode for node in (1, 0)), "a removal failed")
    cluster.kill(*[1] if FAULT else [0, 1])
    cluster.wipe(1)
    cluster.command(f"add --nodes {ip(1)}:7000 --no-wait")
    start_granted(cluster, 1)
    need(cluster.command(f"add --nodes {ip(1)}:7000", 120).returncode == 0, "node 1 did not return")
    for _ in range(20):
        report = json.dumps(cluster.status())
        promise("node 1, which was removed" not in report, "status takes node 1 for removed")
