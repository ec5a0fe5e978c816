"""600 MiB of a space of 1 GiB are taken, and a healthy load has allocated 1 MiB. Three sections each ask for 600 more, which no end of
that load could make room for. Each must be refused within 2 s. Without the trigger there is no load."""
from lab import *



def main(turn):
    cluster = Cluster(3, homes=2).found()
    done = attempt(f"{build_c('no-space-waits-for-live-load.c')} {cluster.file} {int(FAULT)}")
    need(done.returncode == 0, done.stdout)
    promise(int(done.stdout) <= 6, f"three refusals took {done.stdout.strip()} s")
