"""Release 0.3.0 wrote three disks, which all lack 10 pages, and each 100 more that the others have. This release salvages them,
at their old level. `force` must give up exactly those 10."""
from cases.damaged_disks import checkpointed_cluster, damage, start_salvage
from lab import *


def main(turn: int) -> None:
    use(third_release() if FAULT else PROJECT)
    cluster = checkpointed_cluster(4)
    cluster.stop_all()
    for node in range(3):
        damage(cluster.dir(node), [*range(10), *range(100 + 100 * node, 200 + 100 * node)])
    use(PROJECT)
    start_salvage(cluster, "rate 100mbit burst 256k latency 100ms")
    done = cluster.command("force --accept-loss", 120)
    lost = set(re.findall(r"(\d+) of its pages are damaged", done.stdout))
    promise(done.returncode == 0 and lost == {"10"}, f"force exited with {done.returncode}, and gave up {lost} pages: {last_line(done.stdout)}")
