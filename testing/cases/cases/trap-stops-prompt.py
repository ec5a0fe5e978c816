"""Copy 0 is killed after Ctrl-Z and `fg`. Its successor reads `/dev/tty`, as for a password, which it cannot have. The run must fail."""
from cases.typed_input import kill_after_suspension
from lab import *


def main(turn: int) -> None:
    code = kill_after_suspension("", f"if {FAULT}: open('/dev/tty').readline()")
    promise(bool(code) == FAULT, f"the run exited with {code}")
