"""A cluster goes back to a snapshot of level 2, which has no timeline. A program that stays attached must mix nothing of the two pasts.
In the second try the snapshot is of level 3, and the upgrade is not finished."""
from cases.earlier_snapshots import keep_a_snapshot_open

TRIES = 2


def main(turn: int) -> None:
    keep_a_snapshot_open(level=2 + turn, is_upgraded=False)
