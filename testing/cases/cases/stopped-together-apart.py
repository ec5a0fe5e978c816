"""A folder of `up` and its copy are stopped together, on two machines. `rsync` must be able to tell their files apart."""
from cases.twin_folders import stop_together
from lab import *

KNOWN = ("stopped-together-rsync-skips", "rsync would skip")
RACE = True


def main(turn: int) -> None:
    stop_together(*on(0))
