"""With `--restarts 0`, copy 0 has the terminal itself: it reads a line from its input and one from `/dev/tty`, and leaves the third
to whoever reads next."""
import pty
from lab import *


def main(turn: int) -> None:
    keyboard, terminal = pty.openpty()
    os.write(keyboard, b"1\n2\n3\n")
    copy = "test -t 0 && read a && read b </dev/tty && echo $a $b >lines"
    script = f"'{HOLDFAST}' run --dir state --restarts 0 -- sh -c '{copy}' && read c && echo $c >>lines"
    code = subprocess.call(["setsid", "--ctty", "--wait", "sh", "-c", script], stdin=terminal, timeout=90)
    promise(code == 0 and Path("lines").read_text().split() == list("123"), f"the copy did not have the terminal: exit {code}")
