"""Snapshots of all volumes are restored to new volumes, and serve. Later they are restored to new volumes again, and should serve again.
Where they do not, `status` must show the way out, and that must work. In the control the markers are deleted first.
In the second try the snapshots are from before the upgrade."""
from cases.volumes import WORDS, clone, moved_to_clones, restart_on
from lab import *

TRIES = 2
KNOWN = ("second-restore-is-lost", "only once the markers are deleted")


def delete_markers() -> None:
    for marker in Path().glob("holdfast-*.founded"):
        marker.unlink()


def main(turn: int) -> None:
    cluster = moved_to_clones(second_release() if turn else PROJECT)
    clone("first", "second")
    if not FAULT:
        delete_markers()
    restart_on(cluster, "second")
    if cluster.is_healthy(10) and cluster.get(WORDS) == [1, 1]:
        return
    promise(within(60, lambda: "Going back to snapshots" in cluster.command("status").stdout, every=1), "`status` shows no way out")
    cluster.stop_all()
    clone("first", "third")
    delete_markers()
    restart_on(cluster, "third")
    promise(cluster.is_healthy(60) and cluster.get(WORDS) == [1, 1] and cluster.put(WORDS, 3) == "HF_OK", "the way out does not work")
    promise(not FAULT, "the snapshots serve again only once the markers are deleted")
