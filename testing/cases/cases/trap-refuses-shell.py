"""On another user's terminal, copy 0 is an interactive shell that reads nothing, and is killed once. Its successor must go on."""
from cases.typed_input import run_as_nobody
from lab import *


def main(turn: int) -> None:
    code = run_as_nobody("mkdir killed && kill -9 $$; exec bash --norc -ic true", b"")
    promise(code == 0, f"a copy that reads nothing was not restarted: exit {code}")
