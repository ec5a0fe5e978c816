"""The checking mode refuses a write past a block's end, and saves nothing.

A section writes one record past the end of an `Array` of ten records of 64 bytes. It must be refused, and the array must stay readable.
In the control the records lie in a block from `hf_alloc`."""
from lab import *

KNOWN = ("overrun-destroys-array", "the overrun ended as HF_OK")


def main(turn):
    cluster = Cluster(3, homes=3).found()
    program = build_c("overrun-destroys-array.c")
    written, read = shell(f"HOLDFAST_CHECK=1 {program} {cluster.file} {'array' if FAULT else 'block'}").split()
    promise((written, read) == ("HF_INVALID", "HF_OK"), f"the overrun ended as {written}, and a later read of the first record as {read}")
