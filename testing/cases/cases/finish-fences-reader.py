"""A program of this release with a read-only key attaches to a cluster of 0.2.0, which is then upgraded as the guide says.
It must keep its epoch. In the control it has a program's key."""
from lab import *

KNOWN = ("finish-fences-reader", "the reader lost its epoch")
RACE = True  # A reader that has to rejoin during the restarts is spared.


def main(turn):
    use(second_release())
    cluster = Cluster(3, homes=3).found()
    need(cluster.command(f"grant {'read-only' if FAULT else 'program'} --out viewer.toml").returncode == 0, "the grant failed")
    use(PROJECT)
    reader = Space("viewer.toml")

    def epochs():
        reader.try_get([0])
        return re.findall(rf" {os.getpid()} .*epoch (\d+)", cluster.command("status").stdout)

    for node in range(3):
        cluster.kill(node, by=signal.SIGTERM)
        cluster.start(node)
        need(cluster.is_healthy(60), "a node did not come back")
    before = within(60, epochs)
    need(before, "the reader is not attached")
    need(cluster.command("upgrade --finish").returncode == 0, "the upgrade did not finish")
    promise(not within(10, lambda: epochs() != before, every=1), "the reader lost its epoch")
