"""A folder of `up` and its copy are stopped together. If `rsync` then skips a file, `up` must refuse the result."""
from cases.twin_folders import stop_together


def main(turn: int) -> None:
    stop_together()
