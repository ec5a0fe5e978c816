"""Copy 0 gets its input again from the beginning if it is restarted. Here the input is a terminal, as in an interactive session or under
`ssh -tt`. The copy is killed after its first line. Its successor must get all lines."""
from cases.typed_input import kill_after_first_line


def main(turn):
    kill_after_first_line(["--ctty"])
