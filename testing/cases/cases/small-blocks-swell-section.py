"""A section may use the standard containers, and return a copy, as porting.md's `copy_of_plan` does. The plan has 100,000
shipments, and 20 MB. A read-only section copies it (turn 0), or indexes it in a `std::multimap` (turn 1). That must take under 400 MiB.
In turn 2 the copy must succeed in a program that may use 1 GiB. The control does the same to a local plan, outside any section."""
from lab import *

TRIES = 3
SHARE = 0.2


def main(turn):
    program = build_plain("small-blocks-swell-section.cpp", "-std=c++20 -O2")
    cluster, step = Cluster(3, homes=3).found(), ["copy", "index", "copy"][turn]
    shell(f"{program} {cluster.file} fill")
    done = attempt(f"{'ulimit -d 1048576;' * (turn == 2)} exec {program} {cluster.file} {step} {'within' if FAULT else 'outside'}", timeout=100)
    say(done.stdout, "exit", done.returncode)
    found = re.match(r"100000 entries, (\d+) MiB", done.stdout)
    promise(found, f"the {step} ended with {done.returncode}: {last_line(done.stdout)}")
    promise(turn == 2 or int(found[1]) < 400, f"the {step} took {found[1]} MiB")
