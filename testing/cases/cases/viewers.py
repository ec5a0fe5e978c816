"""This process as a program with a read-only key, or in a control with a program's."""
from lab import *


def grant(cluster: Cluster) -> str:
    """Returns the key's id."""
    done = cluster.command(f"grant {'read-only' if FAULT else 'program'} --out viewer.toml")
    need(done.returncode == 0, "the grant failed")
    return re.findall(r"key ([0-9a-f]{16})", done.stdout)[0]


class Viewer:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.space = cluster, Space("viewer.toml")

    def epochs(self) -> list[str]:
        self.space.try_get([0])
        return re.findall(rf" {os.getpid()} .*epoch (\d+)", self.cluster.command("status").stdout)

    def keeps_its_epoch_through(self, command: str) -> None:
        before = within(60, self.epochs)
        need(before, "the reader is not attached")
        need(self.cluster.command(command).returncode == 0, f"`{command}` failed")
        promise(not within(10, lambda: self.epochs() != before, every=1), "the reader lost its epoch")
