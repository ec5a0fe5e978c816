"""A program of release 0.1.0 attaches to today's nodes. It cannot work with them, and must not be told that they are silent."""
from lab import *

KNOWN = ("first-release-not-told", "did not answer")


def main(turn: int) -> None:
    cluster = Cluster(3, homes=1).found()
    if FAULT:
        use(first_release())
    status, words = cluster.program(None, "get", [0])
    promise(status != "HF_UNAVAILABLE", f"it is told: {words}")
