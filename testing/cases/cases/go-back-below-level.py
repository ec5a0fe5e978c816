"""A cluster is upgraded to level 4, and goes back to a snapshot of level 3. A program that stays attached would write at level 4, so it must refuse that."""
from cases.earlier_snapshots import keep_a_snapshot_open
from lab import *


def main(turn: int) -> None:
    refusal = keep_a_snapshot_open(level=3, is_upgraded=True)
    promise(not FAULT or refusal and "before an upgrade" in refusal.words, f"the program is not told why: {refusal}")
