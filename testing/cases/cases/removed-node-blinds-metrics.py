"""A node's metrics show that node, whatever becomes of the others that its file was granted for. It has the cause of removed-node-bars-workers.

The trigger: two nodes of a machine share a file, and the first is removed. The control removes the second, and looks at the first."""
import urllib.request

from lab import *

TOKEN = "0123456789abcdef"


def is_answering(node):
    request = urllib.request.Request(f"http://127.0.0.1:{9000 + node}/metrics", headers={"Authorization": f"Bearer {TOKEN}"})
    return b"\nholdfast_answering 1\n" in urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10).read()


def main(turn):
    cluster = Cluster([f"127.0.0.1:{7000 + 4 * node}" for node in range(4)], homes=4)
    Path("metrics.token").write_text(TOKEN)
    for nodes in ([0, 1], [2, 3]):
        cluster.file = f"nodes{nodes[0]}.toml"
        shell(f"'{HOLDFAST}' grant node --id {nodes[0]},{nodes[1]} --cluster c.toml --out {cluster.file}")
        for node in nodes:
            cluster.options = ["--metrics", f"127.0.0.1:{9000 + node}"]
            cluster.start(node, prefix=[])
    cluster.file = "c.toml"
    removed, other = (0, 1) if FAULT else (1, 0)
    need(cluster.is_healthy() and is_answering(other), "the new cluster did not become healthy")
    need(cluster.command(f"remove --id {removed}").returncode == 0 and cluster.is_healthy(), "the node was not removed")
    time.sleep(3)
    promise(within(20, lambda: is_answering(other), 1), f"node {other} is healthy, and its metrics say `holdfast_answering 0`")
