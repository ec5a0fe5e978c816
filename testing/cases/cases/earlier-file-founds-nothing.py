"""A cluster file of release 0.3.0 has no time in it. Machines that have nothing else found a cluster only with `--first-start`."""
from lab import *


def looks_new(cluster: Cluster) -> bool:
    """As one such file in thousands does, by chance."""
    created = int(re.search(r'^id = ".{8}(.{8})', Path(cluster.file).read_text(), re.M)[1], 16)
    return abs(created - time.time()) < 2 * 24 * 3600


def main(turn: int) -> None:
    use(third_release() if FAULT else PROJECT)
    cluster = Cluster(3, homes=1)
    if FAULT and looks_new(cluster):
        cluster = Cluster(3, homes=1, name="other")
    use(PROJECT)
    for node in range(3):
        cluster.start(node)
    if FAULT:
        promise(within(60, lambda: "--first-start" in cluster.command("status").stdout), "`status` does not name --first-start")
        promise(not cluster.is_healthy(5), "a cluster was founded")
        cluster.stop_all()
        cluster.options = ["--first-start"]
        for node in range(3):
            cluster.start(node)
    promise(cluster.is_healthy(60) and cluster.put([0], 1) == "HF_OK", "no cluster was founded")
