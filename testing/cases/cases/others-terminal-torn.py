"""On another user's terminal, copy 0 reads a line, and is killed. Its successor must get that line, whether or not another line was typed."""
from cases.typed_input import run_as_nobody
from lab import *

TRIES = 2


def main(turn: int) -> None:
    code = run_as_nobody("read a; echo $a >>firsts; mkdir killed && kill -9 $$; true", b"1\n" + b"2\n" * (turn % 2))
    firsts = Path("firsts").read_text().split()
    promise(code == 0 and firsts == ["1", "1"], f"the run exited with {code}, after the first lines {firsts}")
