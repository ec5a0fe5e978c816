"""Copy 0 reads a line from the terminal, the run is suspended and continued, as by Ctrl-Z and `fg`, and the copy is killed."""
from cases.typed_input import kill_after_first_line


def main(turn):
    kill_after_first_line(["--ctty"], meanwhile="kill -STOP $PPID; kill -CONT $PPID; sleep 0.5")
