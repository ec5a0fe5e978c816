"""An ordered map can be emptied while the nodes are full, and the library crashes no program.

A load builds a map, other data fills the node, and a program removes the keys in order, 2,000 to a section. If it crashes, the other data is
freed, and a new program goes on, a key to a section. In the control nothing fills the node."""
from lab import *

SHARE = 0.3


def main(turn):
    options = ["--memory-limit", "256MiB", "--memory-budget", "160MiB", "--log-limit", "64MiB"]
    cluster = Cluster(1, homes=1, replicas=1, options=options).found()
    program = f"{build_c('empty-leaves-overflow-stack.c')} {cluster.file}"
    shell(f"{program} build" + f" && {program} fill" * FAULT)
    first = attempt(f"exec {program} drain 2000")
    say(first.returncode, last_line(first.stdout))
    if is_crash(first.returncode):
        shell(f"{program} unfill && sleep 4")
        again = [attempt(f"exec {program} drain 1") for _ in range(2)]
        promise(False, f"the program died of signal {-first.returncode} {last_line(first.stdout)}. With room again, new programs ended with "
                + " and ".join(f"{it.returncode} {last_line(it.stdout)}" for it in again))
    promise(first.returncode == 0, last_line(first.stdout))
