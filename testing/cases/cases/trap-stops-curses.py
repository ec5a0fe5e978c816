"""Copy 0 reads nothing, and sets the terminal's modes, as curses does. It is killed after Ctrl-Z and `fg`. Its successor must go on."""
from cases.typed_input import kill_after_suspension
from lab import *


def main(turn: int) -> None:
    code = kill_after_suspension("import termios; termios.tcsetattr(1, termios.TCSANOW, termios.tcgetattr(1))", "")
    promise(code == 0, f"the run exited with {code}")
