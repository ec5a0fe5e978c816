"""A folder of `up` and its copy are stopped together, on two machines. If `rsync` then skips a file, `up` must refuse the result."""
from cases.twin_folders import stop_together
from lab import *


def main(turn: int) -> None:
    stop_together(*on(0))
