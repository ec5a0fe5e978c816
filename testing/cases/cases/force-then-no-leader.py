"""Two disks of three are empty. Once `force` has forced the root on, the salvage's nodes stall in turn, so that the root holds elections.
`force` must go on to the home."""
from lab import *

TRIES, LIMIT_S = 4, 180


def stall_in_turn(cluster: Cluster, turn: int) -> None:
    time.sleep(1 + turn / 5)
    for node in 0, 1, 2, 0:
        cluster.send(signal.SIGSTOP, node)
        time.sleep(1.2)
        cluster.send(signal.SIGCONT, node)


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
    force = subprocess.Popen([HOLDFAST, "force", "--cluster", cluster.file, "--accept-loss"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    need(any("The root goes on" in line for line in force.stdout), "the root was not forced on")
    if FAULT:
        stall_in_turn(cluster, turn)
    words = force.stdout.read()
    promise(force.wait() == 0 and "Done" in words, f"force did not finish: {last_line(words)}")
