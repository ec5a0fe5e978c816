"""Copy 0 only looks whether Enter was pressed. It is killed after Ctrl-Z and `fg`, and nobody types. Its successor must see no input."""
from cases.typed_input import kill_after_suspension
from lab import *


def main(turn: int) -> None:
    code = kill_after_suspension("", "sys.exit(len(select.select([0], [], [], 2)[0]))")
    promise(code == 0, f"nobody typed, but the copy saw input: the run exited with {code}")
