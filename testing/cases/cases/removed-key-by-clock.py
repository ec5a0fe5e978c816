"""A node is removed, and another machine is added at its address. The old key must stay barred and the new one must work, although the
operator's clock was an hour ahead at the first grant, or at the `add`. In the third try the new machine runs before the `add`."""
from lab import *

TRIES = 3


def main(turn: int) -> None:
    cluster = Cluster(4, homes=4)
    add = f"add --nodes {cluster.addresses[3]}"
    ahead = f"env {preload('removed-key-by-clock.c')}" * FAULT

    def command(line: str, is_ahead: bool = False) -> None:
        shell(f"{ahead * is_ahead} '{HOLDFAST}' {line} --cluster c.toml")

    def start_with(file: str, is_ahead: bool = False) -> None:
        command(f"grant node --id 3 --out {file}", is_ahead)
        cluster.file = file
        cluster.start(3)
        cluster.file = "c.toml"

    for node in range(3):
        cluster.start(node)
    start_with("old.toml", is_ahead=turn != 1)
    need(cluster.is_healthy(60) and cluster.command("remove --id 3").returncode == 0, "the node was not removed")
    cluster.kill(3)
    cluster.wipe(3)
    if turn == 2:
        start_with("new.toml")
        need(within(60, lambda: Path("../c-3.log").read_text().count(" listening ") == 2), "the new machine did not start")
    command(f"{add} --no-wait", is_ahead=turn == 1)
    if turn == 2:
        cluster.kill(3)
    start_with("new.toml")
    promise(cluster.command(add).returncode == 0, f"the new key is refused: {cluster.last_words(3)}")
    cluster.file = "old.toml"
    promise(cluster.get([0]) is None, "the removed machine's key reads the data again")
