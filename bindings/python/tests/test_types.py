"""Structs, collections and NumPy, from Python alone."""

from typing import Annotated

import numpy as np
import pytest
from programs.sample import Job

import holdfast
from holdfast import Array, Cell, Map, Ptr, Queue, ShardedQueue, Span, Struct, f64, i8, i32, i64, u8, u128


class Point(Struct):
    x: i32
    y: i32


class Sample(Job):
    huge: u128
    corners: Annotated[Span[Point], 2]
    grid: Annotated[Span[Annotated[Span[u8], 3]], 2]
    total: Ptr[Cell[i64]]
    others: Map[str, Ptr["Sample"]]
    count: i64


def test_fields_read_back_by_the_stored_layout_alone(space, name):
    def write(section):
        sample = section.new(Sample(rank=-128, huge=1 << 100, ratio=0.5, is_late=True, code=b"ab"))
        sample.corners = [Point(x=1, y=2), {"y": 4}]
        sample.corners[-1].x = 3
        sample.grid[1] = b"\x01\x02\x03"
        sample.total = section.new(Cell[i64], 9, near=sample)
        sample.others = section.create(Map[str, Ptr[Sample]])
        sample.others["self"] = sample
        section.add(sample, "count", -2)
        section.add(sample.total, "value", 1)
        section.set_root(name, sample)

    def read(section):
        sample = section.root(name)
        assert (sample.rank, sample.huge, sample.ratio, sample.is_late) == (-128, 1 << 100, 0.5, True)
        assert (sample.code, sample.total.value, sample.count) == (b"ab", 10, -2)
        assert [(corner.x, corner.y) for corner in sample.corners] == [(1, 2), (3, 4)]
        assert sample.others["self"] == sample == section.at(section.roots()[name], Sample)
        return holdfast.record(sample)

    space.run(write)
    record = space.run_read_only(read)
    assert record["grid"].tolist() == [[0, 0, 0], [1, 2, 3]]
    assert (record["code"], record["is_late"], record["corners"]["y"].tolist()) == (b"ab", True, [2, 4])


@pytest.mark.parametrize(
    ("field", "value", "error"),
    [
        ("rank", 128, OverflowError),
        ("huge", -1, OverflowError),
        ("rank", 1.5, TypeError),
        ("ratio", 1e39, OverflowError),
        ("ratio", "1", TypeError),
        ("is_late", 2, OverflowError),
        ("code", b"too long", ValueError),
        ("code", 3, TypeError),
        ("corners", [Point(x=1)], ValueError),
        ("corners", [Point(x=1), {"z": 1}], TypeError),
        ("corners", [Point(x=1), Sample()], TypeError),
        ("grid", np.full((2, 3), 256), OverflowError),
        ("grid", np.full((2, 3), 1.5), TypeError),
        ("grid", np.ones((2, 4), np.uint8), ValueError),
        ("total", 4096, TypeError),
        ("total", Point(), TypeError),
        ("others", {}, TypeError),
        ("ran", 1, AttributeError),
    ],
)
def test_a_value_that_does_not_fit_is_refused_and_writes_nothing(space, field, value, error):
    def body(section):
        sample = section.new(Sample)
        with pytest.raises(error):
            setattr(sample, field, value)
        assert holdfast.copy(sample) == Sample()

    space.run(body)


def test_pointers_handles_and_roots_keep_their_types(space, name):
    class Changed(Struct):
        x: i32
        z: i32

    def body(section):
        sample = section.new(Sample)
        with pytest.raises(TypeError, match="Point is no i64"):
            sample.total = section.new(Point)
        with pytest.raises(TypeError):
            sample.others = section.create(Map[str, Ptr[Point]])
        section.root_or_create(name, Point)

    space.run(body)
    with pytest.raises(holdfast.Invalid, match="`z` in this program, but `y` in the space"):
        space.run(lambda section: section.root_or_create(name, Changed))


def test_objects_are_compared_by_address_and_copies_by_their_fields(space):
    def body(section):
        one, other = section.new(Sample(rank=1)), section.new(Sample(rank=1))
        section.write(holdfast.address(other) + 1, b"padding")
        assert one != other and holdfast.copy(one) == holdfast.copy(other) != Sample(rank=2)
        assert one.grid == [[0, 0, 0], b"\0\0\0"]
        with pytest.raises(TypeError, match="by its address"):
            assert one == Sample(rank=1)

    space.run(body)


class Yard(Struct):
    truck: "Ptr[Truck]"
    by_name: Map[str, "Truck"]


class Truck(Struct):
    load: i8
    yard: Yard


def test_a_struct_may_lead_to_one_that_contains_it(space):
    yard = space.run(lambda section: holdfast.type_of(section.new(Yard)))
    assert (yard.size, yard.find("Truck").size, yard.find("Truck").fields["yard"].offset) == (40, 48, 8)


def test_declarations_that_cannot_be_stored_are_refused(space):
    class Text(Struct):
        label: str

    class Default(Struct):
        amount: i64 = 5

    for kind, why in [(Text, "cannot live"), (Default, "no default"), (Map[Sample, i8], "padding"), (Map, "cannot")]:
        with pytest.raises(TypeError, match=why):
            space.run(holdfast.Section.new, kind)


def test_blocks_are_allocated_and_freed(space):
    def make(section):
        numbers = section.new_span(i64, 3)
        numbers[:] = [1, 2, 3]
        first = section.new(Sample(total=numbers)).total
        assert list(section.span(first, 3)) == [1, 2, 3]
        return holdfast.address(numbers)

    addr = space.run(make)
    space.run(lambda section: section.write(addr + 1, b"\x01"))
    assert space.run(lambda section: section.read(addr, 9)) == b"\x01\x01\0\0\0\0\0\0\x02"
    space.run(lambda section: section.free(addr))
    with pytest.raises(holdfast.Invalid):
        space.run(lambda section: section.free(addr))


def test_an_array_goes_to_numpy_and_back(space, name):
    numbers = np.random.default_rng(1).random(300_000)

    def write(section):
        array = section.root_or_create(name, Array[f64], lambda: section.create(Array[f64], len(numbers)))
        array[:] = numbers[::-1]

    def read(section):
        array = section.root(name)
        assert (len(array), array[-1], array[5:5].numpy().shape) == (len(numbers), numbers[0], (0,))
        assert list(array[-3:]) == list(numbers[2::-1])
        with pytest.raises(IndexError):
            array[10:20][10]
        return np.asarray(array)

    space.run(write)
    assert np.array_equal(space.run_read_only(read), numbers[::-1])


def test_records_are_stored_by_their_fields_names(space):
    def body(section):
        points = section.create(Array[Point], 2)
        points[:] = np.array([(1, 2), (3, 4)], [("y", "i4"), ("x", "i4")])
        records = points.numpy()
        records["x"] *= 10
        points[:] = records
        return points.numpy().tolist()

    assert space.run(body) == [(20, 1), (40, 3)]


@pytest.mark.parametrize(
    ("kind", "key"),
    [(Map[i64, i32], lambda n: -n), (Map[str, i32], lambda n: "é" * n), (Map[Point, i32], lambda n: Point(y=n))],
)
def test_a_map_is_like_a_dict(space, name, kind, key):
    expected = {key(n): n for n in range(300) if n != 7}

    def write(section):
        table = section.root_or_create(name, kind)
        assert not table
        table.update({key(n): 0 for n in range(300)})
        table.update(expected)
        del table[key(7)]
        with pytest.raises(KeyError):
            del table[key(7)]

    def read(section):
        table = section.root(name)
        assert table == dict(table) == dict(table.entries()) == expected
        assert (len(table), key(7) in table, table.get(key(8))) == (299, False, 8)
        assert sorted(table.numpy()["value"]) == sorted(expected.values())

    def remove(section):
        table = section.root(name)
        table.clear()
        assert len(table.numpy()) == 0
        table.destroy()
        section.free(table)
        section.set_root(name, None)
        assert name not in section.roots()

    def scan(section, cursor):
        return section.root(name).scan(50, cursor)

    space.run(write)
    space.run_read_only(read)
    scanned, cursor = space.run_read_only(scan, None)
    assert len(scanned) < 100
    while cursor:
        entries, cursor = space.run_read_only(scan, cursor)
        scanned += entries
    assert len(scanned) == 299 and dict(scanned) == expected
    space.run(remove)


def test_a_change_to_a_maps_value_is_refused_rather_than_lost(space):
    def body(section):
        table = section.create(Map[i64, Point])
        table[1] = Point(x=1)
        with pytest.raises(TypeError, match="copy"):
            table[1].x += 1

    space.run(body)


def test_a_queue_keeps_its_order(space):
    def body(section):
        queue = section.create(Queue[Point])
        for x, priority in enumerate([5, 1, 5, 9, 7]):
            queue.push(priority, Point(x=x))
        assert queue.remove(7, Point(x=4)) and not queue.remove(7, Point(x=4))
        assert queue.reprioritize(9, Point(x=3), 0)
        expected = [(0, Point(x=3)), (1, Point(x=1)), (5, Point(x=0)), (5, Point(x=2))]
        assert (queue.peek(), queue.entries()) == (expected[0], expected)
        assert queue.numpy()["value"]["x"].tolist() == [3, 1, 0, 2]
        assert list(iter(queue.pop, None)) == expected
        assert not queue
        queue.destroy()

    space.run(body)


def test_a_sharded_queue_gives_each_entry_once(space):
    def body(section):
        queue = section.create(ShardedQueue[i64], 8)
        for n in range(100):
            queue.push(n, -n)
        return sorted(iter(queue.pop, None))

    assert space.run(body) == [(n, -n) for n in range(100)]
