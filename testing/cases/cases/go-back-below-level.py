"""A cluster is upgraded to level 3, and goes back to a snapshot of level 2. That has no timeline, so a program that stays attached must refuse it."""
from cases.earlier_snapshots import keep_a_snapshot_open
from lab import *


def main(turn: int) -> None:
    refusal = keep_a_snapshot_open(is_upgraded=True)
    promise(not FAULT or refusal and "before an upgrade" in refusal.words, f"the program is not told why: {refusal}")
