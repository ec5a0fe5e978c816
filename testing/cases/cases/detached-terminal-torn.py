"""The run was started with `setsid`, so its input is a terminal that does not control it. Copy 0 reads a line, and is killed."""
from cases.typed_input import kill_after_first_line

KNOWN = ("detached-terminal-torn", "got the lines ['2', '3']")


def main(turn):
    kill_after_first_line([])
