"""The run's input is a terminal that does not control it, as under `su -c` or `setsid`. Copy 0 reads a line, and is killed."""
from cases.typed_input import kill_after_first_line


def main(turn):
    kill_after_first_line([])
