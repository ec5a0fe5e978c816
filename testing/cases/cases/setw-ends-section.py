"""A section may print with `<<` on `cout`. Eight threads print tables with `std::setw` in their sections. Outside sections that at
worst pads the wrong field. The program must end well, with each row printed once. It is a race, so the program runs five times.
The control prints the same tables after the sections."""
from lab import *


def main(turn):
    program = build_plain("setw-ends-section.cpp", "-std=c++20 -O2")
    cluster, ends = Cluster(3, homes=3).found(), []
    for _ in range(5):
        done = subprocess.run([program, cluster.file, "within" if FAULT else "after"], text=True, capture_output=True, timeout=100)
        rows = done.stdout.count("stop")
        say("exit", done.returncode, "after", rows, "rows", done.stderr)
        if done.returncode or rows != 160_000:
            ends.append(f"{done.returncode} after {rows} of 160,000 rows: {last_line(done.stderr)}")
    promise(not ends, f"{len(ends)} runs of 5 failed, the first with {ends[:1] and ends[0]}")
