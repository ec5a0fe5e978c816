"""`holdfast run` under salloc, with a terminal as its input. Copy 0 must get what is typed, and again after a kill. The control has a pipe."""
import pty
from cases.throwaway_slurm import in_slurm, read
from lab import *


def stage() -> None:
    keyboard, terminal = pty.openpty() if FAULT else os.pipe()[::-1]
    os.write(keyboard, b"1\n2\n3\n" + b"\x04" * FAULT)
    if not FAULT:
        os.close(keyboard)
    run = [HOLDFAST, "run", "--dir", "state", "--copies", "1", "--", "sh", "-c", "cat >got; ! mkdir once || kill -9 $$"]
    code = subprocess.call(["setsid", *["--ctty"] * FAULT, "--wait", "salloc", "-N3", *run], stdin=terminal)
    Path("code").write_text(str(code))


def main(turn: int) -> None:
    in_slurm(__file__, "stage")
    lines = read("got").split()
    promise(read("code") == "0" and lines == list("123"), f"the run exited with {read('code')}, and its program got the lines {lines}")
