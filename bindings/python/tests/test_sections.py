"""Retries, errors, and what becomes of a try's objects."""

import asyncio
import heapq
import multiprocessing
import pickle
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import greenlet
import pytest
from conftest import attach, wait_until

import holdfast
from holdfast import Array, Cell, Map, OutsideTry, Ptr, Queue, Struct, i64


class Node(Struct):
    amount: i64
    next: Ptr["Node"]


def increase(section, name):
    counter = section.root_or_create(name, Cell[i64])
    counter.value += 1
    return counter.value


def value_of(space, name):
    return space.run_read_only(lambda section: section.root(name).value)


def in_thread(function, *args):
    with ThreadPoolExecutor() as pool:
        return pool.submit(function, *args).result()


def test_each_section_of_many_threads_commits_once(space, name):
    with ThreadPoolExecutor(8) as pool:
        seen = list(pool.map(lambda _: space.run(increase, name), range(200)))
    assert sorted(seen) == list(range(1, 201))


@pytest.mark.parametrize("error", [ZeroDivisionError, KeyboardInterrupt, SystemExit, StopIteration])
def test_an_exception_drops_the_writes(space, name, error):
    def body(section):
        increase(section, name)
        raise error

    space.run(increase, name)
    with pytest.raises(error):
        space.run(body)
    assert space.run(increase, name) == 2


def test_an_exception_that_came_of_old_data_is_retried(space, name):
    def body(section):
        if section.root(name).value == 1:
            in_thread(space.run, increase, name)
            raise ValueError("too few")
        return section.tries

    space.run(increase, name)
    assert space.run(body) > 1


def test_a_swallowed_error_still_fails_the_section(space, name):
    def body(section):
        increase(section, name)
        with pytest.raises(ValueError, match="outside the space"):
            section.read(8, 8)

    space.run(increase, name)
    with pytest.raises(holdfast.Invalid, match="outside the space"):
        space.run(body)
    assert value_of(space, name) == 1


def uses_of_a_try(section):
    node = section.new(Node(next=section.new(Node)))
    array, table, queue = section.create(Array[i64], 4), section.create(Map[i64, i64]), section.create(Queue[i64])
    table.update({1: 1, 2: 2})
    part, elements, keys, copy = array[1:], iter(array), iter(table), holdfast.copy(node)
    next(elements), next(keys)
    return [
        lambda: section.root("any"),
        lambda: section.alloc(8),
        lambda: section.free(node),
        lambda: node.amount,
        lambda: setattr(node, "amount", 1),
        lambda: holdfast.address(node),
        lambda: holdfast.record(node),
        lambda: Node(next=node),
        lambda: copy.next.amount,
        lambda: array[0],
        lambda: part[0],
        lambda: part.numpy(),
        lambda: next(elements),
        lambda: next(keys),
        lambda: table.get(1),
        lambda: 1 in table,
        lambda: queue.push(1, 1),
        lambda: queue.pop(),
    ]


def assert_all_refused(uses):
    for use in uses:
        with pytest.raises(OutsideTry):
            use()


def test_nothing_works_after_its_section(space):
    assert_all_refused(space.run(uses_of_a_try))
    uses = space.run(uses_of_a_try)
    space.run(lambda _: assert_all_refused(uses))
    with space.snapshot() as section:
        section.roots()
    assert_all_refused([section.roots])


def test_nothing_works_in_another_thread(space):
    space.run(lambda section: in_thread(assert_all_refused, uses_of_a_try(section)))


def test_a_retry_can_neither_use_nor_store_what_a_lost_try_allocated(space, name):
    lost = []

    def body(section):
        increase(section, name)
        if not lost:
            node = section.new(Node)
            lost.extend([uses_of_a_try(section), node, Node(next=node), section.create(Queue[i64])])
            in_thread(space.run, increase, name)
            return "first"
        uses, node, value, queue = lost
        assert_all_refused(uses)
        fresh = section.new(Node)
        assert_all_refused(
            [
                lambda: setattr(fresh, "next", node),
                lambda: section.new(value),
                lambda: section.free(node),
                lambda: section.span(node, 1),
                lambda: section.add(node, "amount", 1),
                lambda: section.set_root(name, node),
                lambda: section.set_root(name, queue),
                lambda: section.create(Queue[Ptr[Node]]).push(0, node),
            ]
        )
        return "retry"

    space.run(increase, name)
    assert space.run(body) == "retry"
    assert value_of(space, name) == 3


def test_a_copy_outlives_its_try_and_never_changes(space):
    node = space.run(lambda section: holdfast.copy(section.new(Node(amount=7))))
    assert repr(node) == "Node(amount=7, next=None)"
    with pytest.raises(TypeError, match="copy"):
        node.amount = 8
    with pytest.raises(TypeError, match="pickled"):
        pickle.dumps(node)


def test_a_snapshot_stays_at_its_moment_and_cannot_write(space, name):
    space.run(increase, name)
    with space.snapshot() as section:
        counter = section.root(name)
        space.run(increase, name)
        assert counter.value == 1
    with pytest.raises(holdfast.Invalid, match="read-only"):
        space.run_read_only(increase, name)


def test_bodies_that_would_not_be_atomic_are_refused(space, name):
    def generator(section):
        yield increase(section, name)

    with pytest.raises(TypeError, match="generator"):
        space.run(generator)
    with pytest.raises(holdfast.Invalid, match="within another"):
        space.run(lambda _: space.run(increase, name))
    assert space.run(increase, name) == 1


def test_a_body_that_only_reads_may_run_again_so_no_writing_section_begins_in_it(space, name):
    def report(_):
        space.run_read_only(holdfast.Section.roots)
        for write in space.run, space.load:
            with pytest.raises(holdfast.Invalid, match="within another"):
                write(increase, name)

    space.run_read_only(report)
    space.run_recent(60, report)
    space.snapshot(120).run(report)
    assert space.run(increase, name) == 1


def test_a_greenlet_is_inside_only_its_own_bodies(space, name):
    main = greenlet.getcurrent()
    readers = [greenlet.greenlet(space.run_read_only) for _ in range(2)]
    for reader in readers:
        reader.switch(lambda _: main.switch())
    assert space.run(increase, name) == 1
    for reader in readers:
        while not reader.dead:
            reader.switch()
    assert space.run(increase, name) == 2


def test_tasks_share_a_snapshot(space, name):
    async def read(snapshot, pauses):
        with snapshot as section:
            for _ in range(pauses):
                await asyncio.sleep(0)
                space.run(increase, name)
            return section.root(name).value

    async def read_all(snapshot):
        return await asyncio.gather(*(read(snapshot, pauses) for pauses in (1, 3, 2)))

    space.run(increase, name)
    assert asyncio.run(read_all(space.snapshot(120))) == [1, 1, 1]


def test_the_blocks_of_a_snapshot_may_end_in_any_order(space, name):
    def values(snapshot, count):
        with snapshot as section:
            for _ in range(count):
                yield section.root(name).value

    space.run(increase, name)
    snapshot = space.snapshot(120)
    assert list(heapq.merge(values(snapshot, 1), values(snapshot, 3))) == [1] * 4


def test_the_outcome_of_a_try_can_be_asked_for(space, name):
    ids = []

    def body(section, divisor):
        increase(section, name)
        ids.append(section.id())
        return 1 / divisor

    space.run(body, divisor=1)
    assert space.outcome(ids[-1])
    with pytest.raises(ZeroDivisionError):
        space.run(body, divisor=0)
    assert not space.outcome(ids[-1])


def test_errors_are_pythons_own(cluster, space, tmp_path):
    with pytest.raises(FileNotFoundError):
        holdfast.attach(tmp_path / "none.toml")
    other = tmp_path / "other.toml"
    other.touch(mode=0o600)
    other.write_text(re.sub(r'(?<=secret = ")\w{8}', "01234567", cluster.file.read_text()))
    with pytest.raises(PermissionError):
        holdfast.attach(other)
    with pytest.raises(KeyError):
        space.run(lambda section: section.root("no such root"))
    with pytest.raises(MemoryError):
        space.run(lambda section: section.alloc(1 << 40))
    with pytest.raises((MemoryError, holdfast.Invalid)):
        space.run(lambda section: section.read(section.alloc(8), 9 << 30))
    for seconds in (-1, float("nan")):
        with pytest.raises(ValueError):
            space.timeout = seconds
    space.close()
    with pytest.raises(ValueError, match="closed"):
        space.run(print)


def test_a_forked_child_attaches_anew(cluster, space, name):
    def child():
        with pytest.raises(holdfast.Invalid, match="fork"):
            space.run(increase, name)
        attach(cluster).run(increase, name)

    process = multiprocessing.get_context("fork").Process(target=child)
    process.start()
    process.join()
    assert process.exitcode == 0
    assert space.run(increase, name) == 2


def test_a_child_that_was_forked_in_a_body_is_not_inside_it(cluster, space, name):
    def fork(_):
        process = multiprocessing.get_context("fork").Process(target=lambda: attach(cluster).run(increase, name))
        process.start()
        process.join()
        return process.exitcode

    assert space.run(fork) == 0


def test_a_child_inherits_no_lock_from_a_thread_that_is_describing_a_type():
    has_begun, may_end = threading.Event(), threading.Event()

    class SlowFields(dict):
        def values(self):
            has_begun.set()
            may_end.wait()
            return []

    slow = threading.Thread(target=lambda: holdfast.Type("struct", 1, fields=SlowFields()).kinds)
    slow.start()
    has_begun.wait()
    child = multiprocessing.get_context("fork").Process(target=lambda: holdfast.Type("bool", 1).kinds, daemon=True)
    child.start()
    may_end.set()
    child.join(120)
    assert child.exitcode == 0


def test_a_slow_section_is_listed_by_its_name(cluster, space, name):
    def dawdle(section):
        section.set_name("dawdle\n")
        time.sleep(0.1)
        increase(section, name)

    def is_listed():
        space.run(dawdle)
        return '"dawdle\\n"' in cluster.run("holdfast", "conflicts", "--cluster", cluster.file)

    wait_until(is_listed)


def test_a_section_with_no_name_is_listed_by_its_place(cluster, space, name):
    def lose_once(section):
        increase(section, name)
        if section.tries == 1:
            winner = threading.Thread(target=space.run, args=(increase, name))
            winner.start()
            winner.join()

    def is_listed():
        space.run(lose_once)
        place = f'"test_sections.py:{is_listed.__code__.co_firstlineno + 1}": '
        return place in cluster.run("holdfast", "conflicts", "--top", "99", "--cluster", cluster.file)

    wait_until(is_listed)


def test_stats_count_sections_and_their_round_trips(space, name):
    before = space.stats()
    space.run(lambda section: section.set_root(name, None))
    after = space.stats()
    assert after.sections == before.sections + 1
    assert after.tries > before.tries
    assert after.round_trips > before.round_trips
    assert after.cache_hits + after.cache_misses > before.cache_hits + before.cache_misses
