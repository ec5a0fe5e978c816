"""A salvage has a root, and a home that is lost. The root loses its leader for a while between the two looks of `force`, which must wait.
On a slow machine that moment may be missed."""
from lab import *

PATIENCE_S = 15


def main(turn: int) -> None:
    cluster = Cluster(3, homes=1).found()
    need(cluster.put([0], 7) == "HF_OK", "the write failed")
    cluster.stop_all()
    cluster.wipe(1, 2)
    cluster.command("force --out salvage.toml")
    os.mkdir("spare")
    cluster.file, cluster.options = "salvage.toml", ["--copy-to", "spare"]
    for node in range(3):
        cluster.dir(node).mkdir(exist_ok=True)
        cluster.start(node)
    need(within(60, lambda: "3 of 3 up" in cluster.command("status").stdout), "the salvage's nodes did not start")
    need(cluster.command("force --root --accept-loss").returncode == 0, "the root was not forced on")
    within(30, lambda: len(cluster.status()["root"]["replicas"]) == 3)
    time.sleep(5)  # until they all vote
    force = subprocess.Popen([HOLDFAST, "force", "--cluster", cluster.file, "--accept-loss"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    began = time.monotonic()
    time.sleep(0.5)
    if FAULT:
        partition([0, 1], [1, 2])
        time.sleep(4)
        partition()
    words = force.communicate()[0]
    say(words)
    promise("the root has no leader" not in words or time.monotonic() - began > PATIENCE_S, f"force did not wait: {last_line(words)}")
