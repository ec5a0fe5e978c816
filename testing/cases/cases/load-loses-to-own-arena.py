"""A section that keeps retrying commits.

The only program's load asks `hf_block_at` about an address that no block holds, and then allocates 100 bytes. It must commit, or be refused
as `HF_INVALID`. Its body gives up at the 301st try. In the control the address lies inside a live block."""
from lab import *

KNOWN = ("load-loses-to-own-arena", "with no rival")


def main(turn):
    cluster = Cluster(3, homes=3).found()
    status, tries = shell(f"{build_c('load-loses-to-own-arena.c')} {cluster.file} {'freed' if FAULT else 'live'}").split()
    promise(status in ("HF_OK", "HF_INVALID"), f"with no rival, the load ended as {status} at try {tries}")
