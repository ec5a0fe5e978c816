"""`holdfast run` restarts a killed copy. Here it was started from a terminal with `setsid`, and the shell competes with it for
what is typed. The program never reads its input. It is killed once, and must be started again. The control types nothing."""
import pty
from contextlib import suppress
from lab import *


def main(turn):
    Path("copy.sh").write_text("[ -e started ] || { touch started; until [ -e typed ]; do sleep 0.1; done; kill -9 $$; }")
    keyboard, terminal = pty.openpty()
    run = subprocess.Popen([HOLDFAST, "run", "--dir", "state", "--", "sh", "copy.sh"], stdin=terminal, stderr=subprocess.PIPE, text=True, start_new_session=True)
    need(within(60, Path("started").exists), "the program did not start")
    if FAULT:
        os.write(keyboard, b"ls\n")
        with suppress(BlockingIOError):
            os.read(os.open(os.ttyname(terminal), os.O_NONBLOCK | os.O_NOCTTY), 3)
    Path("typed").touch()
    words = run.communicate()[1]
    say(words)
    promise(run.returncode == 0, f"a killed copy that had read nothing was not restarted: exit {run.returncode}, {last_line(words)}")
