"""Times a load of two million map entries, from NumPy records and from a dictionary, and checks every entry.

python map_loads.py holdfast-local/cluster.toml
"""

import sys
import time
import uuid

import numpy as np

import holdfast
from holdfast import Map, Section, u64

ROOT = f"bench/map/{uuid.uuid4()}"


def build(section: Section, entries: object) -> None:
    made = section.create(Map[u64, u64], 2_000_000)
    made.update(entries)
    section.set_root(ROOT, made)


def remove(section: Section) -> None:
    made = section.root(ROOT, Map[u64, u64])
    made.destroy()
    section.free(made)
    section.set_root(ROOT, None)


def main() -> None:
    words = np.random.default_rng().integers(1 << 64, size=4_000_000, dtype=np.uint64)
    records = np.sort(words.view([("key", np.uint64), ("value", np.uint64)]))
    print("from,seconds")
    with holdfast.attach(sys.argv[1]) as space:
        for name, entries in {"records": records, "dictionary": dict(records.tolist())}.items():
            began = time.perf_counter()
            space.load(build, entries)
            print(f"{name},{time.perf_counter() - began:.2f}", flush=True)
            found = space.run_read_only(lambda section: section.root(ROOT).numpy())
            space.run(remove)
            if not np.array_equal(np.sort(found), records):
                raise SystemExit("WRONG: the map differs from what was loaded")


if __name__ == "__main__":
    main()
