"""A load may build an ordered map of any size, and `destroy` frees a map.

A load builds one of 330,000 entries with values of 1 KiB, which takes 553 MiB. A section then destroys it. The control has 200,000 entries."""
from lab import *

SHARE = 0.25


def main(turn):
    cluster = Cluster(1, homes=2, space="4GiB", replicas=1).found()
    answer = shell(f"{build_c('large-map-stays.c')} {cluster.file} {330_000 if FAULT else 200_000}").strip()
    promise(answer == "HF_OK", f"the map cannot be destroyed: {answer}")
