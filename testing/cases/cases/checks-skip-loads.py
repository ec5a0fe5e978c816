"""The checking mode refuses a write past a block's end, and saves nothing.

A load allocates a block, and writes the word after its end. In the control an ordinary section does so."""
from lab import *

KNOWN = ("checks-skip-loads", "ended as HF_OK")


def main(turn):
    cluster = Cluster(3, homes=3).found()
    program = build_c("checks-skip-loads.c")
    for size in (32, 8192):
        status = shell(f"HOLDFAST_CHECK=1 {program} {cluster.file} {'load' if FAULT else 'section'} {size}").strip()
        promise(status == "HF_INVALID", f"a write past the end of a block of {size} bytes ended as {status}")
