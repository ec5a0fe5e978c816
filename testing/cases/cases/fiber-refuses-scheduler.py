"""A fiber yields inside a body, and `main`, which is in no body, runs a section. It must commit, although the program has no unwind
tables. Without the trigger it has them."""
from lab import *

KNOWN = ("fiber-refuses-scheduler", "outside any body was refused")
RACE = True


def main(turn):
    cluster = Cluster(3, homes=1).found()
    options = "-fno-asynchronous-unwind-tables" if FAULT else ""
    shell(f"gcc -O1 {options} -I'{PROJECT}/include' '{CASES}/fiber-refuses-scheduler.c' -L'{BUILT}' -Wl,-rpath,'{BUILT}' -lholdfast -o fibers")
    done = attempt(f"./fibers {cluster.file}")
    need(done.returncode != 2, "it could not attach")
    promise(done.returncode == 0, f"a section outside any body was refused: {done.stdout}")
