"""A folder of `up` and its copy are stopped together. `rsync` must be able to tell their files apart."""
from cases.twin_folders import stop_together


def main(turn: int) -> None:
    stop_together()
