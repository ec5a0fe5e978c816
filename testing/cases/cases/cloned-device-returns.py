"""Each node is moved to a clone of its whole device, and serves from there. Later all start on the first devices again.
What was committed in between must be there, or the cluster must refuse until they are back on the clones. In the control they stay there."""
from cases.volumes import WORDS, moved_to_clones, restart_on
from lab import *


def main(turn):
    cluster = moved_to_clones()
    if FAULT:
        restart_on(cluster, "first")
        words = cluster.get(WORDS)
        promise(words in ([2, 2], None), f"2 was committed, and a program reads {words}")
        cluster.stop_all()
    restart_on(cluster, "clone")
    promise(cluster.is_healthy(60) and cluster.get(WORDS) == [2, 2], "the clones no longer serve")
