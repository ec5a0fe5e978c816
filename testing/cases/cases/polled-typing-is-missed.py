"""On another user's terminal, copy 0 takes a line only if one is waiting, and is killed. Its successor must get that, or the run must fail."""
from cases.typed_input import run_as_nobody
from lab import *

KNOWN = ("polled-typing-is-missed", "the successor saw no input")


def main(turn: int) -> None:
    code = run_as_nobody("read -t 0 && read a; mkdir killed && kill -9 $$; echo $a >line", b"1\n")
    promise(code or Path("line").read_text() == "1\n", "the run exited with 0, and the successor saw no input")
