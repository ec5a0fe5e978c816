""""a rename changes nothing", and jobs.md: "Rename a folder at any time". A job's folder holds its `--dir` and the `holdfast`
that runs it, as an unpacked tarball or a checkout does. It is renamed while the program runs. The run must then save its 80 MiB, and
exit with 0. The control renames alike, with 8 MiB, which are saved into a single file."""
from lab import *

SHARE, MIBS = 0.3, 80 if FAULT else 8


def main(turn):
    Path("job").mkdir()
    line = [shutil.copy(HOLDFAST, Path("job").resolve()), "run", "--dir", "job/state", "--", "sh", "-c", "echo $HOLDFAST_CLUSTER; cat"]
    with open("../run.log", "w") as log:
        run = subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True)
    with Space(run.stdout.readline().strip(), 30_000) as space:
        for nth in range(MIBS):
            space.write([nth * MIB], b"x" * MIB)
    time.sleep(2)
    Path("job").rename("monday")
    time.sleep(2)
    run.stdin.close()
    within(90, lambda: run.poll() is not None)
    say(said := Path("../run.log").read_text(), attempt("tail -n 2 monday/state/cluster-*/*.log").stdout)
    promise(run.poll() == 0 and list(Path("monday/state").glob("run-*.backup")), f"the run has not saved (exit {run.poll()}): {last_line(said)[-80:]}")
