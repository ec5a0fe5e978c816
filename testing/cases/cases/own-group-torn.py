"""Copy 0 gives the terminal to a process group of its own, reads a line that is typed later, and is killed. The run must fail."""
import pty
from lab import *

COPY = """
import os, signal, time
if not os.path.exists("ready"):
    signal.signal(signal.SIGTTOU, signal.SIG_IGN)
    os.setpgid(0, 0); os.tcsetpgrp(0, os.getpid())
    time.sleep(1); open("ready", "w").close()
    os.read(0, 9); time.sleep(1)
    os.tcsetpgrp(0, os.getpgid(os.getppid()))
    os.kill(os.getpid(), 9)
os.read(0, 9)
"""


def main(turn: int) -> None:
    keyboard, terminal = pty.openpty()
    run = subprocess.Popen(["setsid", "--ctty", "--wait", HOLDFAST, "run", "--dir", "state", "--", sys.executable, "-c", COPY], stdin=terminal)
    need(within(60, Path("ready").exists), "the program did not start")
    os.write(keyboard, b"1\n2\n")
    promise(run.wait(90), "the successor got the second line, and the run exited with 0")
