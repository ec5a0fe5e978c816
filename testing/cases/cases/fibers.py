"""What the cases on fibers share."""
from lab import *


def run_beside_fiber(storage):
    cluster = Cluster(3, homes=1).found()
    options = "-fno-asynchronous-unwind-tables" if FAULT else ""
    shell(f"gcc -O1 -DSTORAGE={storage} {options} -I'{PROJECT}/include' '{CASES}/fiber-refuses-scheduler.c' -L'{BUILT}' -Wl,-rpath,'{BUILT}' -lholdfast -o fibers")
    done = attempt(f"./fibers {cluster.file}")
    need(done.returncode != 2, "it could not attach")
    promise(done.returncode != 3, "a section inside a body was not refused")
    promise(done.returncode == 0, f"a section outside any body was refused: {done.stdout}")
