"""Measures how fast an array gets from a cluster into NumPy, and checks every element.

python numpy_reads.py holdfast-local/cluster.toml [--mib 16 256 1024]
"""

import argparse
import time
import uuid
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

import holdfast
from holdfast import Array, Section, u64

WORDS_PER_MIB = 1 << 17
WORDS_PER_SECTION = 4 * WORDS_PER_MIB
ROOT = f"bench/numpy/{uuid.uuid4()}"


def write_part(section: Section, start: int, part: NDArray[np.uint64]) -> None:
    section.root(ROOT, Array[u64])[start : start + len(part)] = part


def remove(section: Section) -> None:
    array = section.root(ROOT, Array[u64])
    array.destroy()
    section.free(array)
    section.set_root(ROOT, None)


def timed_read(space: holdfast.Space, expected: NDArray[np.uint64]) -> float:
    """In GB/s, from the beginning of the section to its end."""
    began = time.perf_counter()
    found = space.run_read_only(lambda section: section.root(ROOT).numpy())
    seconds = time.perf_counter() - began
    if not np.array_equal(found, expected):
        raise SystemExit("WRONG: the array differs from what was written")
    return expected.nbytes / seconds / 1e9


def measure(cluster: Path, mib: int, repeats: int) -> None:
    words = np.random.default_rng().integers(1 << 64, size=mib * WORDS_PER_MIB, dtype=np.uint64)
    with holdfast.attach(cluster) as writer:
        writer.run(lambda section: section.set_root(ROOT, section.create(Array[u64], len(words))))
        try:
            for start in range(0, len(words), WORDS_PER_SECTION):
                writer.run(write_part, start, words[start : start + WORDS_PER_SECTION])
            for _ in range(repeats):
                # A new attachment has an empty cache.
                with holdfast.attach(cluster) as reader:
                    rates = [timed_read(reader, words) for _ in range(3)]
                print(mib, *(f"{rate:.2f}" for rate in rates), sep=",", flush=True)
        finally:
            writer.run(remove)


def main() -> None:
    parser = argparse.ArgumentParser(description="Measures how fast an array gets from a cluster into NumPy.")
    parser.add_argument("cluster", type=Path, help="the cluster file")
    parser.add_argument("--mib", type=int, nargs="+", default=[16, 256, 1024], help="the arrays' sizes")
    parser.add_argument("--repeats", type=int, default=5)
    arguments = parser.parse_args()
    print("mib,first_gb_s,second_gb_s,third_gb_s")
    for mib in arguments.mib:
        measure(arguments.cluster, mib, arguments.repeats)


if __name__ == "__main__":
    main()
