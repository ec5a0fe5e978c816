"""The solver's data, for its two workloads."""

import subprocess
import sys

from .processes import REPOSITORY, say

FREIGHT_WORKLOADS = ["dispatch", "route"]
ROADS = REPOSITORY / "examples/freight/data/roads"


def load_freight(cluster, shards=None):
    say("loading New York, with trucks and shipments")
    subprocess.run([cluster.binary.with_name("freight"), "load", "--cluster", cluster.file,
                    "--graph", ROADS / "USA-road-t.NY.gr.gz", "--coordinates", ROADS / "USA-road-d.NY.co.gz",
                    *(["--shards", str(shards)] if shards else [])],
                   stdout=sys.stderr, check=True)
