"""Copy 0 tries to give the terminal to a process group of its own, reads a line that is typed later, and is killed.
Its successor must get that line too."""
import pty
from lab import *

COPY = """
import contextlib, os, signal, time
is_first = not os.path.exists("ready")
if is_first:
    signal.signal(signal.SIGTTOU, signal.SIG_IGN)
    os.setpgid(0, 0)
    with contextlib.suppress(OSError): os.tcsetpgrp(os.open("/dev/tty", os.O_RDWR), os.getpid())
    time.sleep(1); open("ready", "w").close()
with open("firsts", "ab") as firsts: firsts.write(os.read(0, 2))
if is_first: os.kill(os.getpid(), 9)
"""


def main(turn: int) -> None:
    keyboard, terminal = pty.openpty()
    run = subprocess.Popen(["setsid", "--ctty", "--wait", HOLDFAST, "run", "--dir", "state", "--", sys.executable, "-c", COPY], stdin=terminal)
    need(within(60, Path("ready").exists), "the program did not start")
    os.write(keyboard, b"1\n2\n")
    code, firsts = run.wait(90), Path("firsts").read_text().split()
    promise(code == 0 and firsts == ["1", "1"], f"the run exited with {code}, after the first lines {firsts}")
