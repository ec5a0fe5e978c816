"""Independent jobs of a thread pool each run one section. A body waits for a pure computation, and its thread takes another job meanwhile, as
rayon's `join` and `par_iter` do. Both must commit, as they did in 0.2.0. In the control a waiting thread takes no job."""
from lab import *

KNOWN = ("stolen-job-refused", "two independent jobs ended with")


def main(turn):
    program = build_c("stolen-job-refused.c")
    cluster = Cluster(3, homes=3).found()
    words = last_line(shell(f"{program} {cluster.file} {int(FAULT)}", timeout=60))
    promise(words == "HF_OK HF_OK", f"two independent jobs ended with {words}")
