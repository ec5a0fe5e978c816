"""A cluster whose upgrade is not finished goes back to a snapshot. A program that stays attached should mix nothing of the two pasts."""
from cases.earlier_snapshots import keep_a_snapshot_open

KNOWN = ("go-back-at-level-2", "two pasts")
RACE = True


def main(turn: int) -> None:
    keep_a_snapshot_open(is_upgraded=False)
