"""Outside the space `holdfast::` containers are ordinary ones, and plain pointers take only the space's own addresses. The program
of docs/guides/loads.md reads its input before it attaches, under Linux's legacy address layout (`setarch -L`, as with vm.legacy_va_layout).
That puts large blocks near 0x2b0000000000, far beyond this space of 1 GiB. The control has the usual layout."""
from lab import *

KNOWN = ("container-before-use", "filling a local container ended")


def main(turn):
    program = build_plain("container-before-use.cpp", "-std=c++20 -O2")
    cluster = Cluster(3, homes=3).found()
    done = attempt(f"exec {'setarch -L' if FAULT else ''} {program} {cluster.file}", timeout=60)
    say(done.stdout, "exit", done.returncode)
    need(("is at 0x2" in done.stdout) == FAULT, f"the address layout is not as meant: {last_line(done.stdout)}")
    promise(done.returncode == 0 and "read 20000" in done.stdout, f"filling a local container ended the program ({done.returncode}): {last_line(done.stdout)}")
