"""Sections in greenlets, which take turns on one thread and one stack."""

import ctypes
import random
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import pytest
from conftest import Cluster
from greenlet import getcurrent, greenlet

from holdfast import Section, Space, Struct, i64

Transfer = Callable[..., bool]


def attached_library(cluster: Cluster, name: str, level: str) -> ctypes.PyDLL:
    flags = cluster.run("pkg-config", "--cflags", "--libs", "holdfast").split()
    file = cluster.folder / f"{name}{level}.so"
    source = Path(__file__).parent / f"programs/{name}.cpp"
    cluster.run("g++", "-std=c++17", level, "-fPIC", "-shared", source, *flags, "-o", file)
    library = ctypes.PyDLL(str(file))
    library.attach(bytes(cluster.file))
    return library


@pytest.fixture(scope="module", params=["-O0", "-O2"])
def transfer(cluster: Cluster, request: pytest.FixtureRequest) -> Iterator[Transfer]:
    library = attached_library(cluster, "transfer", request.param)

    def call(pause: Callable[[], None], has_body: bool, entry: str = "transfer") -> bool:
        function = library[entry]
        function.restype = ctypes.c_bool
        return bool(function(ctypes.CFUNCTYPE(None)(pause), has_body))

    yield call
    library.detach()


def deeper(levels: int, work: Callable[[], bool]) -> bool:
    """`map` makes each level a frame of the machine's stack."""
    return next(map(deeper, [levels - 1], [work])) if levels else work()


def test_each_greenlet_follows_pointers_through_its_own_section(transfer: Transfer) -> None:
    hub, chance = getcurrent(), random.Random(1)
    for _ in range(20):
        works = [partial(transfer, hub.switch, chance.random() < 0.5) for _ in range(3)]
        waiting = [greenlet(partial(deeper, chance.randrange(3), work)) for work in works]
        while waiting:
            turn = chance.choice(waiting)
            is_saved = turn.switch()
            if turn.dead:
                assert is_saved
                waiting.remove(turn)


def test_so_does_one_that_has_started_another_within_its_section(transfer: Transfer) -> None:
    inner = greenlet(partial(transfer, getcurrent().switch, False))
    is_saved = transfer(lambda: inner or inner.switch(), False)
    while not inner.dead:
        inner_is_saved = inner.switch()
    assert is_saved and inner_is_saved


@pytest.mark.parametrize("entry", ["transfer", "nest"])
def test_a_greenlet_outlasts_the_frames_that_started_it(transfer: Transfer, entry: str) -> None:
    hub = getcurrent()

    def work() -> bool:
        hub.switch()
        return transfer(hub.switch, True, entry)

    waiting = [greenlet(work) for _ in range(2)]
    for turn in waiting:
        deeper(8, turn.switch)
    while waiting := [it for it in waiting if not it.dead]:
        for turn in waiting:
            transfer(lambda: None, False, "scribble")
            assert turn.switch() or not turn.dead


class Tally(Struct):
    count: i64


@pytest.fixture
def increase(space: Space, name: str) -> Callable[[], None]:
    """Its body switches to the test's greenlet between its read and its write."""
    hub = getcurrent()

    def body(section: Section) -> None:
        tally = section.root(name)
        count = tally.count
        hub.switch()
        tally.count = count + 1

    space.run(lambda section: section.set_root(name, section.new(Tally)))
    return partial(space.run, body)


def test_greenlets_do_not_wait_for_each_others_claims(space: Space, name: str, increase: Callable[[], None]) -> None:
    waiting = [greenlet(increase) for _ in range(12)]
    # Each claim that has to lapse takes twice as long as the one before, which makes minutes in all.
    deadline = time.monotonic() + 40
    while waiting := [it for it in waiting if not it.dead]:
        for turn in waiting:
            turn.switch()
            assert time.monotonic() < deadline
    assert space.run(lambda section: section.root(name).count) == 12


@pytest.mark.xfail(strict=True, reason="greenlet-starves: a thread's newest try goes ahead of its older ones")
def test_nor_does_one_keep_losing_to_another(increase: Callable[[], None]) -> None:
    # The steady one may lose a try for another reason, and so let the other in by chance.
    for _ in range(20):
        steady, once = greenlet(lambda: [increase() for _ in range(40)]), greenlet(increase)
        turns = 0
        while not once.dead:
            steady.switch()
            once.switch()
            turns += 1
        while not steady.dead:
            steady.switch()
        assert turns < 30
