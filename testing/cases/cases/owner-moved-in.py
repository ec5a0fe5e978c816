"""Committed data is never lost. A section takes a saved job into a `unique_ptr`. An inner section moves that into another shared
vector, and throws, and the outer one puts back whatever it still holds. Nobody deletes the job, so it must be in one of the vectors,
unless the outer section is refused. The control throws before the move."""
from lab import *


def main(turn):
    program = build_plain("owner-moved-in.cpp", "-std=c++20 -O2")
    cluster = Cluster(3, homes=3).found()
    done = attempt(f"exec {program} {cluster.file} {'moves' if FAULT else 'looks'}", timeout=60)
    say(done.stdout, "exit", done.returncode)
    if FAULT and re.search("^(refused|holdfast): ", done.stdout, re.M):
        return
    counts = re.search(r"^(\d+) waiting, (\d+) loaded", done.stdout, re.M)
    need(counts, last_line(done.stdout))
    promise(int(counts[1]) + int(counts[2]) == 1, f"a committed job that nobody deleted is gone: {counts[0]}")
