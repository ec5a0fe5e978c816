"""A run whose input is a terminal."""
import pty
from lab import *


def kill_after_first_line(setsid_options, meanwhile=":"):
    """The copy's successor must get all lines."""
    Path("copy.sh").write_text(f"read a; echo $a >>firsts; [ -e killed ] || {{ touch killed; {meanwhile}; kill -9 $$; }}; echo $a $(cat) >done")
    if not FAULT:
        Path("killed").touch()
    keyboard, terminal = pty.openpty()
    os.write(keyboard, b"1\n2\n3\n\x04")
    code = subprocess.call(["setsid", *setsid_options, "--wait", HOLDFAST, "run", "--dir", "state", "--", "sh", "copy.sh"], stdin=terminal)
    lines = Path("done").read_text().split() if code == 0 else None
    promise(lines == list("123"), f"the run exited with {code}, and its program got the lines {lines}")
    firsts = Path("firsts").read_text().splitlines()
    promise(set(firsts) == {"1"}, f"a copy went on with a wrong first line: {firsts}")


def kill_after_suspension(before: str, after: str) -> int:
    """At an interactive shell, the run gets Ctrl-Z and `fg`. Its copy, in Python, is killed once between the two parts. Returns the status."""
    Path("copy.py").write_text(f"""
import os, select, sys, time
{before}
if not os.path.exists("started"):
    open("started", "w").close()
    while not os.path.exists("resumed"): time.sleep(0.1)
    if {FAULT}: os.kill(os.getpid(), 9)
{after}
""")
    keyboard, terminal = pty.openpty()
    subprocess.Popen("env TERM=vt100 setsid --ctty --wait bash --norc -i".split(), stdin=terminal, stdout=terminal, stderr=terminal)
    os.write(keyboard, f"'{HOLDFAST}' run --dir state -- '{sys.executable}' copy.py; touch suspended\n".encode())
    need(within(60, Path("started").exists), "the program did not start")
    runs_group = os.tcgetpgrp(keyboard)
    os.write(keyboard, b"\x1a")
    need(within(60, Path("suspended").exists), "the run was not suspended")
    os.write(keyboard, b"fg; echo $? >code\n")
    need(within(60, lambda: os.tcgetpgrp(keyboard) == runs_group), "the run was not resumed")
    Path("resumed").touch()
    promise(within(90, lambda: Path("code").exists() and Path("code").read_text()), "the run hangs")
    return int(Path("code").read_text())


def run_as_nobody(script: str, typed: bytes) -> int:
    """The terminal is another user's, as after `su`, unless this is the control. Returns the run's status."""
    shell(f"mkdir /run/work && cp '{HOLDFAST}' /run/work && chown -R nobody /run/work")
    os.chdir("/run/work")
    keyboard, terminal = pty.openpty()
    if not FAULT:
        os.fchown(terminal, 65534, -1)
    os.write(keyboard, typed)
    user = "setpriv --reuid 65534 --regid 65534 --clear-groups env HOME=/run/work TMPDIR=/run/work".split()
    code = subprocess.call(["setsid", "--ctty", "--wait", *user, "./holdfast", "run", "--dir", "state", "--", "bash", "-c", script], stdin=terminal, timeout=90)
    need(Path("killed").exists(), "the copy did not run")
    return code
