"""bindings/cpp/plain/README.md: <algorithm> works on the space, and within the space a move hands the buffer over. Trucks that
each point to a stop of their own route are sorted in place by std::stable_sort. As in local memory, each must keep its stop.
The control uses std::sort."""
from lab import *


def main(turn):
    program = build_plain("stable-sort-dangles.cpp", "-std=c++20 -O2")
    cluster = Cluster(3, homes=3).found()
    done = attempt(f"exec {program} {cluster.file} {'stable_sort' if FAULT else 'sort'}", timeout=60)
    say(done.stdout, "exit", done.returncode)
    need("in local memory 0" in done.stdout, last_line(done.stdout))
    promise(done.returncode == 0 and "refused" not in done.stdout, f"the sort did not commit: {last_line(done.stdout)}")
    checked = attempt(f"exec {program} {cluster.file} check", timeout=60)
    say(checked.stdout, "exit", checked.returncode)
    astray = re.search(r"^astray (\d+)", checked.stdout, re.M)
    promise(astray, f"the next process cannot read the fleet: {last_line(checked.stdout)}")
    promise(astray[1] == "0", f"the sort committed, and now {astray[1]} of 20 trucks point to another truck's stop or to freed memory")
