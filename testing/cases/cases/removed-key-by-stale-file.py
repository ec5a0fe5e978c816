"""A node is removed, and another machine at its address runs before the `add`. Its key is from a copy of the operator's file that is older
than the one which gave the removed key. That key must stay barred. In the second try the `add` comes first, and the nodes then lose what
their directories know of keys. In the control both keys are from the same copy, and nothing is lost."""
from lab import *

TRIES = 2


def main(turn: int) -> None:
    cluster = Cluster(3, homes=4).found()
    add = f"add --nodes {ip(3)}:7000"

    def start_with(file: str, granted_from: str) -> None:
        shell(f"'{HOLDFAST}' grant node --id 3 --out {file} --cluster {granted_from}")
        cluster.file = file
        cluster.start(3)
        cluster.file = "c.toml"

    need(cluster.command(f"{add} --no-wait").returncode == 0, "the node was not added")
    shell("cp c.toml stale.toml")
    need(cluster.command("trust-disks on").returncode == cluster.command(f"{add} --no-wait").returncode == 0, "no later order was given")
    start_with("old.toml", "c.toml")
    need(cluster.is_healthy(60) and cluster.command("remove --id 3").returncode == 0, "the node was not removed")
    cluster.kill(3)
    cluster.wipe(3)
    need(turn == 0 or cluster.command(f"{add} --no-wait").returncode == 0, "the node was not added again")
    start_with("new.toml", "stale.toml" if FAULT and turn == 0 else "c.toml")
    need(within(60, lambda: Path("../c-3.log").read_text().count(" listening ") == 2), "the new machine did not start")
    promise(cluster.command(add).returncode == 0, f"the new key is refused: {cluster.last_words(3)}")
    if turn == 1 and FAULT:
        cluster.stop_all()
        shell("rm c-?/revoked")
        cluster.start_again(*range(4))
        need(cluster.is_healthy(60), "the nodes did not come back")
    cluster.file = "old.toml"
    promise(cluster.get([0]) is None, "the removed machine's key reads the data again")
