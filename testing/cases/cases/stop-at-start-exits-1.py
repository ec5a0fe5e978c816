"""A run gets SIGTERM, as at a preemption, while it brings up a saved space. It must exit with 75, so that the job's script
submits the next job (D74)."""
from lab import *

KNOWN = ("stop-at-start-exits-1", "the run exited with")
RACE = True


def main(turn):
    shell(f"'{HOLDFAST}' run --dir state -- true", stdin=subprocess.DEVNULL)
    run = subprocess.Popen([HOLDFAST, "run", "--dir", "state", "--space", "9GiB", "--", "sh", "-c", "touch up; sleep 60"], stdin=subprocess.DEVNULL)
    def is_founding():
        return len(list(Path("state").glob("cluster-*"))) == 2
    need(within(30, is_founding if FAULT else Path("up").exists, every=0.005), "the run did not begin")
    run.terminate()
    promise(run.wait() == 75, f"the run exited with {run.returncode}, although the space is saved")
