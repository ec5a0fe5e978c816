"""bindings/cpp/plain/README.md: <random> and <cmath> work in a section. Threads that share no local variable each draw from a
std::poisson_distribution of their own, in sections that conflict. The program must not be stopped. The control draws uniformly."""
from lab import *

RUNS = 60


def main(turn):
    program = build_plain("poisson-aborts.cpp", "-std=c++20 -O2")
    cluster = Cluster(3, homes=3).found()
    for run in range(1, RUNS + 1):
        done = attempt(f"exec {program} {cluster.file} {'poisson' if FAULT else 'uniform'}", timeout=60)
        promise(done.returncode == 0, f"run {run} ended with {done.returncode}: {last_line(done.stdout)}")
