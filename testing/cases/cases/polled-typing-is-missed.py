"""On another user's terminal, copy 0 takes a line only if one is waiting, and is killed. Its successor must find that line waiting."""
from cases.typed_input import run_as_nobody
from lab import *


def main(turn: int) -> None:
    code = run_as_nobody("read -t 0 && read a; echo $a >>lines; mkdir killed && kill -9 $$; true", b"1\n")
    lines = Path("lines").read_text().splitlines()
    promise(code == 0 and lines == ["1", "1"], f"the run exited with {code}, and its copies saw {lines}")
