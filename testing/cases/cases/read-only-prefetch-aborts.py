"""A section that is too large for its process's memory is `HF_INVALID`.

A program with 1.2 GB of addresses prefetches 400,000 scattered words, which are 3 MB, in a read-only section, and reads them. It must succeed, or be
refused. In the control the section is a writing one."""
from lab import *

SHARE = 0.2


def main(turn):
    cluster = Cluster(1, homes=2, space="4GiB", replicas=1).found()
    done = attempt(f"ulimit -v 1200000; exec {build_c('read-only-prefetch-aborts.c')} {cluster.file} {1 if FAULT else 0}")
    promise(not is_crash(done.returncode), f"the program crashed ({done.returncode}): {done.stdout[:60]}")
    need(done.stdout.strip() in ("HF_OK", "HF_INVALID"), f"the section ended as {done.stdout}")
