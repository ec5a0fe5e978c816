"""Loads, many inserts at once, and snapshots."""

import time

import numpy as np
import pytest

import holdfast
from holdfast import Array, Map, u32, u64


def test_a_load_has_no_limit_and_keeps_its_layout(space, name):
    words = np.arange(9 << 20, dtype=np.uint64)

    def build(section):
        array = section.create(Array[u64], len(words))
        array[:] = words
        section.set_root(name, array)

    with pytest.raises(holdfast.Invalid, match="too much"):
        space.run(build)
    space.load(build)
    assert np.array_equal(space.run_read_only(lambda section: section.root(name).numpy()), words)
    with pytest.raises(holdfast.Invalid, match="another type"):
        space.run(lambda section: section.root(name, Array[u32]))
    space.run(lambda section: section.root(name).destroy())


def test_a_map_is_updated_from_records_pairs_and_dictionaries(space, name):
    records = np.array([(key, key % 7) for key in range(10_000)], [("key", np.uint64), ("value", np.uint32)])

    def build(section):
        kilos = section.create(Map[u64, u32])
        kilos.update(records)
        kilos.update((key, 8) for key in range(5_000, 11_000))
        section.set_root(name, kilos)

    space.load(build)
    space.run(lambda section: section.root(name).update({0: 9}))
    expected = {key: key % 7 if key < 5_000 else 8 for key in range(11_000)} | {0: 9}
    assert dict(space.run_read_only(lambda section: section.root(name).entries())) == expected


def test_a_snapshot_stays_as_it_was_until_it_expires(cluster, space, name):
    def read(section):
        return section.root(name)[0]

    def write(section):
        section.root(name)[0] = 1

    space.run(lambda section: section.set_root(name, section.create(Array[u64], 1)))
    snapshot = space.snapshot(max_age=300)
    assert (snapshot.run(read), space.run_recent(300, read)) == (0, 0)
    space.run(write)
    with cluster.paused(), snapshot as section:
        assert (read(section), space.run_recent(300, read)) == (0, 0)
    assert (space.run_read_only(read), space.run_recent(0, read)) == (1, 1)
    with pytest.raises(holdfast.Expired), space.snapshot(max_age=0.1):
        time.sleep(0.1)
