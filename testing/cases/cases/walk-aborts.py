"""A section that is too large for its process's memory is `HF_INVALID`.

A program with 100 to 300 MiB of addresses to spare walks a queue of 100 MB (turn 0), or pops all of it at once (turn 1). It must succeed, or be
refused. In the control it has 2,000 MiB to spare."""
from lab import *

TRIES = 2


def main(turn):
    cluster = Cluster(1, homes=2, replicas=1).found()
    program = build_c("walk-aborts.c")
    shell(f"{program} {cluster.file} fill")
    for spare in (100, 150, 200, 250, 300) if FAULT else (2000,):
        done = attempt(f"exec {program} {cluster.file} {('walk', 'pop')[turn]} {spare}")
        promise(not is_crash(done.returncode), f"with {spare} MiB to spare, the program crashed ({done.returncode}): {done.stdout[:60]}")
        need(done.stdout.strip() in ("HF_OK", "HF_CANCELLED", "HF_INVALID"), f"the section ended as {done.stdout}")
