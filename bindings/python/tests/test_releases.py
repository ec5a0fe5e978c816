"""Typed roots that release 0.2.0 stored."""

import platform
from pathlib import Path

import pytest
from conftest import attach, new_cluster
from programs.sample import COUNT, Job, Shop, Stop, job_of, name_of

import holdfast
from holdfast import Cell, Map

HERE = Path(__file__).parent

restored = pytest.fixture(new_cluster, scope="module", name="restored")


@pytest.fixture(scope="module")
def space(restored):
    restored.run("holdfast", "restore", "--cluster", restored.file, "--from", HERE / "samples/0.2.0.backup")
    with attach(restored) as space:
        yield space


@pytest.mark.parametrize("is_declared", [False, True])
def test_the_roots_of_its_python_open_whole(space, is_declared):
    def body(section):
        def root(name, of):
            return section.root(name, of if is_declared else None)

        shop, jobs = root("shop", Shop), [job_of(nth) for nth in range(COUNT)]
        assert (shop.first.code, shop.first.huge, holdfast.copy(shop.first.next)) == (b"J1", -1 << 90, jobs[2])
        assert [holdfast.copy(job) for job in shop.array] == [shop.by_id[nth] for nth in range(COUNT)] == jobs
        assert [shop.by_stop[Stop(x=nth, y=7)] for nth in range(COUNT)] == list(range(COUNT))
        assert [shop.by_name[name_of(nth)] for nth in range(COUNT)] == list(shop.array)
        assert shop.queue.entries() == list(enumerate(jobs))
        assert sorted(shop.shards.entries()) == [(nth, -nth) for nth in range(COUNT)]
        assert root("count", Cell[int]).value == shop.count.value == len(root("field", Map[int, Job])) == COUNT
        assert [job.cents for job in section.root("slice")] == [-3, -4]
        assert root("prices", Map[str, float]) == {"tea": 2.5}
        shop.by_id.update(shop.by_id.numpy())
        section.set_root("shop", shop)

    space.run(body)
    space.run(body)


def test_they_refuse_another_type(space):
    with pytest.raises(holdfast.Invalid, match="another type"):
        space.run(lambda section: section.root("prices", Map[str, int]))


@pytest.mark.skipif(platform.machine() != "x86_64", reason="elsewhere the two have one format")
def test_a_float_that_may_be_a_float128_is_refused_until_its_layout_is_recorded(restored, space):
    def move(section):
        old = section.root("wide")
        for field in "quad", "extended":
            with pytest.raises(TypeError, match="record_layout"):
                getattr(old, field)
            with pytest.raises(TypeError, match="record_layout"):
                setattr(old, field, 3.5)
            assert holdfast.record(old).dtype[field].kind == "V"
        section.set_root("wide", section.new(holdfast.type_of(old), holdfast.record(old)))

    space.run(move)
    flags = restored.run("pkg-config", "--cflags", "--libs", "holdfast").split()
    restored.run("g++", "-std=gnu++17", HERE / "programs/wide.cpp", *flags, "-o", "wide")
    assert restored.run("./wide") == "1.5 2.5"
    assert space.run(lambda section: section.root("wide").extended) == 2.5
