"""The systemd unit's layout. The machines are rebooted in turn, and for that boot their volumes do not mount, so no node ever sees a mount.
Later all are stopped cleanly, and boot with their volumes. What was committed in between must be there, or the cluster must refuse."""
from lab import *

WORDS = [0, STRIPE, 2 * STRIPE]


class Machines(Cluster):
    def __init__(self, nodes=3, settings=""):
        super().__init__(nodes, homes=3, space=f"1GiB {settings}")
        self.boot(*range(nodes))
        need(self.is_healthy() and self.put(WORDS, 1) == "HF_OK", "the new cluster did not serve")

    def boot(self, *nodes, volume=True):
        for node in nodes:
            folder = self.dir(node)
            attempt(f"mkdir -p {folder} volume{node} markers{node}; umount {folder}")
            shell(f"mount --bind volume{node} {folder} && " * volume + f"mkdir -p {folder}/node{node}")
            self.lines[node] = [*on(node), HOLDFAST, "node", "--cluster", self.file, "--id", str(node),
                                "--dir", folder / f"node{node}", "--marker-dir", f"markers{node}"]
        self.start_again(*nodes)

    def reboot(self, node, volume=True):
        self.kill(node, by=signal.SIGTERM)
        self.boot(node, volume=volume)
        time.sleep(2)
        if not self.is_healthy(60 if volume else 8):
            need(not volume, "the cluster did not become healthy after a reboot")
            if not (self.follow_advice() and self.is_healthy(60)):
                self.reboot(node)

    def follow_advice(self):
        """Returns the nodes that `status` advised to give up."""
        advice = re.search(r"give-up.*?--id ([\d,]*\d)", self.command("status").stdout)
        if advice:
            self.command(f"give-up --id {advice[1]} --accept-loss", 20)
            return advice[1]


def main(turn):
    cluster = Machines()
    for node in range(3):
        cluster.reboot(node, volume=not FAULT)
    need(cluster.put(WORDS, 2) == "HF_OK", "a write failed")
    cluster.stop_all()
    cluster.boot(0, 1, 2)
    is_healthy, words = cluster.is_healthy(8), cluster.get(WORDS)
    promise(words == [2] * 3 or FAULT and words is None and not is_healthy, f"2 was committed, and a program reads {words}. HEALTHY: {is_healthy}")
    cluster.promise_no_crash()
