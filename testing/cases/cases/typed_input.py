"""A run whose input is a terminal."""
import pty
from lab import *


def kill_after_first_line(setsid_options, meanwhile=":"):
    """The copy's successor must get all lines, or the run must fail."""
    Path("copy.sh").write_text(f"read a; echo $a >>firsts; [ -e killed ] || {{ touch killed; {meanwhile}; kill -9 $$; }}; echo $a $(cat) >done")
    if not FAULT:
        Path("killed").touch()
    keyboard, terminal = pty.openpty()
    os.write(keyboard, b"1\n2\n3\n\x04")
    code = subprocess.call(["setsid", *setsid_options, "--wait", HOLDFAST, "run", "--dir", "state", "--", "sh", "copy.sh"], stdin=terminal)
    lines = Path("done").read_text().split() if code == 0 else None
    promise(code or lines == list("123"), f"the run exited with 0, and its program got the lines {lines}")
    firsts = Path("firsts").read_text().splitlines()
    promise(set(firsts) == {"1"}, f"a copy went on with a wrong first line: {firsts}")
