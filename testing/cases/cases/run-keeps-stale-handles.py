""""A handle of a destroyed collection is `Invalid`, also once its memory holds something else". This release's `holdfast run` goes
on in a folder that 0.3.0 has made, and a program of this release makes and destroys all its own arrays. Its stale handle must be refused,
or the run must say that the folder's upgrade is unfinished. The control's folder is this release's."""
from lab import *


def main(turn):
    program, first = build_c("run-keeps-stale-handles.c"), third_release() / "target/release/holdfast" if FAULT else HOLDFAST
    shell(f"'{first}' run --dir state -- sleep 2 </dev/null")
    done = attempt(f"'{HOLDFAST}' run --dir state -- {program} </dev/null", timeout=100)
    say(done.stdout, "exit", done.returncode)
    need(done.returncode == 0, last_line(done.stdout))
    wrong = re.search("^on day.*", done.stdout, re.M)
    promise(not wrong or re.search("upgrade|level", done.stdout), f"with no warning from the run, {wrong and wrong[0]}")
