"""Copy 0 gets its input again from the beginning if it is restarted. Here the input is a terminal, as in an interactive session or under
`ssh -tt`. The copy is killed after its first line. Its successor must get all lines, or the run must fail."""
import pty
from lab import *


def main(turn):
    Path("copy.sh").write_text('read a; [ -e killed ] || { touch killed; kill -9 $$; }; echo $a $(cat) >done')
    if not FAULT:
        Path("killed").touch()
    keyboard, terminal = pty.openpty()
    os.write(keyboard, b"1\n2\n3\n\x04")
    code = subprocess.call(["setsid", "--ctty", "--wait", HOLDFAST, "run", "--dir", "state", "--", "sh", "copy.sh"], stdin=terminal)
    lines = Path("done").read_text().split() if code == 0 else None
    promise(code or lines == list("123"), f"the run exited with 0, and its program got the lines {lines}")
