"""A `unique_ptr` has one owner. A section, with no nesting, moves a job out of the space and throws. The next one files what the
variable still holds. The job must then be in one shared vector, unless a section is refused. The control does not throw."""
from lab import *


def main(turn):
    program = build_plain("owner-in-two-places.cpp", "-std=c++20 -O2")
    cluster = Cluster(3, homes=3).found()
    done = attempt(f"exec {program} {cluster.file} {'throws' if FAULT else 'returns'}", timeout=60)
    say(done.stdout, "exit", done.returncode)
    if FAULT and re.search("^(refused|holdfast): ", done.stdout, re.M):
        return
    counts = re.search(r"^(\d+) waiting, (\d+) declined", done.stdout, re.M)
    need(counts, last_line(done.stdout))
    promise(int(counts[1]) + int(counts[2]) == 1, f"one job has two saved owners: {counts[0]}")
