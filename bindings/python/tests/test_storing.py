"""A store writes what the value says, all of it and nothing else, or is refused."""

from collections import namedtuple
from typing import Annotated

import numpy as np
import pytest

import holdfast
from holdfast import Array, Cell, Map, Ptr, Queue, Span, Struct, f64, i64, u8


class Books(Struct):
    prices: Map[i64, i64]
    miles: Array[i64]
    jobs: Queue[i64]


def books_of(section, number):
    books = Books(
        prices=section.create(Map[i64, i64]), miles=section.create(Array[i64], 1), jobs=section.create(Queue[i64])
    )
    books.prices[0] = books.miles[0] = number
    books.jobs.push(0, number)
    return books


@pytest.mark.parametrize("field", ["prices", "miles", "jobs"])
@pytest.mark.parametrize("is_used_first", [False, True])
def test_a_variable_keeps_its_collection_when_the_field_gets_another(space, name, field, is_used_first):
    def number_in(collection):
        return collection.peek()[1] if field == "jobs" else collection[0]

    def body(section):
        today, yesterday = section.new(books_of(section, 1)), section.new(Books)
        old = getattr(today, field)
        assert not is_used_first or old
        section.set_root(name, old)
        setattr(today, field, getattr(books_of(section, 2), field))
        setattr(yesterday, field, old)
        for each in old, getattr(yesterday, field), holdfast.copy(old), section.new(old), section.root(name):
            assert number_in(each) == 1
        assert old != getattr(today, field)
        with pytest.raises(TypeError, match="replaced"):
            holdfast.address(old)
        old.destroy()
        assert number_in(getattr(today, field)) == 2

    space.run(body)


def test_an_update_that_raises_stores_nothing(space):
    def body(section):
        grades = section.create(Map[i64, u8])
        with pytest.raises(OverflowError):
            grades.update((key, 1 if key < 5000 else 300) for key in range(5001))
        with pytest.raises(TypeError):
            grades.update(np.zeros(1, grades.numpy().dtype), text=1)
        assert not grades

    space.run(body)


def test_an_update_may_read_its_own_map_and_name_a_key_twice(space):
    class Pair(Struct):
        x: i64
        y: i64

    def body(section):
        pairs = section.create(Map[i64, Pair])
        pairs.update([(1, {"x": 1}), (1, {"y": 2})])
        pairs.update((key + step, value) for step in (1, 2) for key, value in pairs.scan(10)[0])
        assert pairs == dict.fromkeys([1, 2, 3], Pair(x=1, y=2))

    space.run(body)


@pytest.mark.parametrize(
    "entries",
    [
        np.array([(100, 1)], [("value", "i8"), ("key", "i8")]),
        np.rec.array([(100, 1)], [("value", "i4"), ("key", "i4")]),
        [namedtuple("Bin", "value count")(1, 100)],
        list(np.array([(100, 1)], [("value", "i8"), ("key", "i8")])),
        [namedtuple("Row", "value key")(100, 1)],
        [{"value": 100, "key": 1}],
        np.array([(1, 100)], [("first", "i8"), ("second", "i8")]),
        np.array([[1, 100]]),
    ],
)
def test_an_update_takes_key_and_value_by_their_names(space, entries):
    def body(section):
        prices = section.create(Map[i64, i64])
        prices.update(entries)
        assert prices == {1: 100}

    space.run(body)


def test_an_address_in_a_record_is_stored_only_where_it_is_already(space):
    def body(section):
        job = section.new(Cell[i64], 900)
        for kind, key, value in (Map[i64, Ptr[Cell[i64]]], 1, job), (Map[Ptr[Cell[i64]], i64], job, 1):
            table, other = section.create(kind), section.create(kind)
            table[key] = value
            table.update(table.numpy())
            with pytest.raises(TypeError, match="address"):
                other.update(table.numpy())
            assert table[key] == value and not other

    space.run(body)


class Frame:
    """Like a square DataFrame, whose loop gives its columns' labels."""

    def __len__(self):
        return 3

    def __iter__(self):
        return iter(range(3))

    def __array__(self, dtype=None, copy=None):
        return np.full((3, 3), 7.5)


def test_labels_and_masked_values_are_not_stored(space):
    def body(section):
        miles, prices = section.create(Array[f64], 3), section.create(Map[i64, f64])
        for values in Frame(), {0: 7.5, 1: 8.5, 2: 9.5}, {3, 1, 2}, np.ma.array([1.0, 2, 3], mask=[0, 1, 0]):
            with pytest.raises((TypeError, ValueError)):
                miles[:] = values
        with pytest.raises(ValueError, match="masked"):
            prices.update(np.ma.array([(1, 0.0)], prices.numpy().dtype, mask=[(False, True)]))
        assert miles == [0, 0, 0] and not prices
        miles[:] = {0: 7.5, 1: 8.5, 2: 9.5}.values()
        assert miles == [7.5, 8.5, 9.5]

    space.run(body)


def test_a_loop_gives_no_key_that_its_body_has_deleted(space):
    def body(section):
        riders = section.create(Map[i64, i64])
        riders.update(dict.fromkeys(range(100), 0))
        same, seen = holdfast.copy(riders), []
        for rider in riders:
            seen.append(rider)
            del same[rider ^ 1]
        return len(seen)

    assert space.run(body) == 50


@pytest.mark.parametrize("field", ["prices", "miles", "jobs"])
def test_a_destroyed_collection_is_refused(space, name, field):
    def destroy(section):
        section.set_root(name, books_of(section, 1))
        getattr(section.root(name), field).destroy()

    space.run(destroy)
    with pytest.raises(holdfast.Invalid, match=r"destroyed|freed"):
        space.run_read_only(lambda section: bool(getattr(section.root(name), field)))


def test_many_entries_are_popped_at_once(space):
    def body(section):
        jobs = section.create(Queue[i64])
        for number in range(100):
            jobs.push(100 - number, number)
        return jobs.pop_many(2), jobs.approximate_len(), len(jobs.pop_many(200)), jobs.pop_many(1)

    assert space.run(body) == ([(1, 99), (2, 98)], 98, 98, [])


def test_so_is_one_whose_memory_another_has_taken(space, name):
    def replace(section):
        stale = section.root_or_create(name, Array[i64], lambda: section.create(Array[i64], 8))
        stale.destroy()
        section.create(Array[i64], 8)[0] = 7

    space.run(replace)
    with pytest.raises(holdfast.Invalid, match="destroyed"):
        space.run_read_only(lambda section: section.root(name)[0])


def test_a_root_that_has_no_layout_opens_once_that_is_recorded(space, name):
    space.run(lambda section: section.set_root(name, books_of(section, 7)))
    space.run(lambda section: section.forget_layout(name))
    for of in [Books, None]:
        with pytest.raises(holdfast.Invalid, match="record_layout"):
            space.run_read_only(lambda section, of=of: section.root(name, of))
    space.run(lambda section: section.record_layout(name, Books))
    assert space.run_read_only(lambda section: section.root(name).miles[0]) == 7


def test_a_swap_that_would_lose_a_struct_is_refused(space):
    class Job(Struct):
        id: i64

    class Slot(Struct):
        job: Job

    def swap(jobs):
        jobs[0], jobs[1] = jobs[1], jobs[0]

    def swap_halves(jobs):
        jobs[:2], jobs[2:] = jobs[2:], jobs[:2]

    def rotate(jobs):
        jobs[:3], jobs[3] = jobs[1:], jobs[0]

    def rotate_slices(jobs):
        jobs[:3], jobs[3:] = jobs[1:], jobs[:1]

    def body(section):
        jobs = section.create(Array[Job], 4)
        for lossy in swap, swap_halves, rotate, rotate_slices:
            with pytest.raises(ValueError, match="replaced"):
                lossy(jobs)
        jobs[:] = [Job(id=nth) for nth in range(4)]
        jobs[:] = sorted(jobs, key=lambda job: -job.id)
        jobs[0], jobs[1] = holdfast.copy(jobs[1]), holdfast.copy(jobs[0])
        jobs[2], jobs[2] = jobs[2], jobs[2]
        assert [job.id for job in jobs] == [2, 3, 1, 0]
        slot = section.new(Slot)
        slot.job = jobs[0]
        assert section.new(slot).job.id == 2

    space.run(body)


class Job(Struct):
    id: i64
    done: bool


class Slot(Struct):
    job: Job
    hours: Annotated[Span[i64], 2]


def slot_of(number):
    return Slot(job=Job(id=number), hours=[number, -number])


def run_on_slots(space, code, others):
    """Runs it on an array and on a span of structs, `a`, and of numbers, `n`, while so many other objects are live."""

    def body(section, make):
        live = list(section.new_span(Job, others))
        names = {"a": make(section, Slot), "n": make(section, i64), "record": holdfast.record, "live": live}
        names["a"][:], names["n"][:] = [slot_of(nth) for nth in range(4)], range(4)
        exec(code, names | {"copy": holdfast.copy})

    yield lambda: space.run(body, lambda section, of: section.create(Array[of], 4))
    yield lambda: space.run(body, lambda section, of: section.new_span(of, 4))


@pytest.mark.parametrize("others", [0, 300])
@pytest.mark.parametrize(
    "code",
    [
        "a[0], a[1] = record(a[1]), a[0]",
        "a[0], a[1] = a.numpy()[1], a[0]",
        "a[0], a[1] = {'job': a[1].job, 'hours': a[1].hours}, a[0]",
        "a[0], a[1] = a[1], {'job': a[0].job}",
        "a[0], a[1] = {'job': a[1].job}, {'job': a[0].job}",
        "a[0], a[1].job = a[1], a[0].job",
        "a[0], a[1].hours[:1] = a[1], a[0].hours[:1]",
        "a[0].hours, a[1].hours = a[1].hours.numpy(), a[0].hours",
        "a[:2], a[2].job = a[2:], a[1].job",
        "a[:2], a[2:] = a[2:].numpy(), a[:2]",
        "a[:2], a[2:] = a[2:], list(a[:2])",
        "a[:3], a[3:] = a[1:], a[:1]",
        "a[:1], a[1:] = a[3:], a[:3]",
        "a[0], a[1:] = a[3], a[:3]",
        "n[0], n[1:] = n[3], n[:3]",
        "x = n[:2]; x[:], n[2:] = n[2:], n[:2]",
        "x = n[:2]; x[:], n[2:] = list(n[2:]), n[:2]",
        "x = n[:2]; x[:], n[2:] = copy(n[2:]), n[:2]",
        "a[0].hours, a[1].hours = copy(a[1].hours), a[0].hours",
        "x = n[:1]; x[0], n[1:] = n[3], n[:3]",
        "n[:2], n[2:] = range(2, 4), n[:2]",
        "a[0].hours[:], a[1].hours[:] = a[1].hours[:], a[0].hours[:]",
    ],
)
def test_no_form_of_swap_or_rotation_loses_a_value(space, code, others):
    for run in run_on_slots(space, code, others):
        with pytest.raises(ValueError, match="replaced"):
            run()


@pytest.mark.parametrize(
    "code",
    [
        "x = a[0]; a[0].job.id = 9; a[3] = x",
        "x = a[0]; a[0].job = {'id': 9, 'done': True}; a[3] = x",
        "x = a[0]; a[0] = {'job': {'id': 9, 'done': True}}; a[3] = x",
        "x = a[0].job; a[0] = {'job': {'id': 9}}; a[3].job = x",
        "x = a[0]; r = record(x); r['job']['id'] = 9; a[0] = r; a[3] = x",
        "x = a[0]; x.job.id = 9; a[0] = x; a[1] = a[2]; a[3] = x",
        "x = a[0]; a[1].job.id = 9; a[0] = a[1]; a[3] = a[0]",
        "x = a[:2]; a[0].job.id = 9; x[1] = x[0]; a[2:] = x",
        "x = a[:2]; a[0].job.id = 9; x[1:][:] = [a[0]]; a[2:] = x",
        "x = a[:2]; a[0].job.id = 9; a[1].job = a[0].job; a[2] = a[3]; a[2:] = x",
        "x = a[0].hours; x[:] = [9, 9]; a[3].hours = x; a[3].job.id = a[3].hours[1]",
        "x = a[0].hours; a[1].hours[1] = 9; x[:] = copy(a[1].hours); a[3].hours = x; a[3].job.id = a[3].hours[1]",
        "x = n[:2]; n[2] = 9; x[:] = copy(n[1:3]); n[2:] = x; a[3].job.id = n[3]",
    ],
)
def test_an_object_that_was_only_changed_can_be_stored(space, code):
    for run in run_on_slots(space, code + "; assert a[3].job.id == 9", 300):
        run()


@pytest.mark.parametrize(
    "code",
    [
        "x[:] = y; z[:] = x",
        "x[:] = y; rows[2] = x",
        "rows[0][:] = y; z[:] = x",
        "z[:] = x; x[:] = y; y[:] = z",
        "z[:] = x; z[0] = 9; x[:] = z",
        "part = z[:1]; part[:] = x[1:]; y[:1] = part; z[:1] = part",
        "x[:], y[:] = y, copy(x)",
        "rows[0][:], rows[1][:] = rows[1], rows[0]",
    ],
)
def test_spans_fill_each_other_as_lists_and_numpy_arrays_do(space, code):
    def outcome(rows, copy):
        rows[:] = [[1, 2], [3, 4], [5, 6]]
        exec(code, dict(zip("xyz", rows, strict=True), rows=rows, copy=copy))
        return [list(row) for row in rows]

    stored = space.run(lambda section: outcome(section.new_span(Annotated[Span[i64], 2], 3), holdfast.copy))
    assert stored == outcome([], list) == outcome(np.zeros((3, 2), int), np.copy)


def test_an_update_encodes_padded_records_together(space, monkeypatch):
    def body(section):
        jobs = section.create(Map[i64, Job])
        records = np.zeros(5000, jobs.numpy().dtype)
        records["key"], records["value"]["id"] = np.arange(5000) % 4500, np.arange(5000)
        jobs.update(records[::-1])
        jobs.update(records[:0])
        return {key: job.id for key, job in jobs.entries()}

    # One by one, they took ten times as long.
    monkeypatch.delattr(Map, "_patches")
    assert space.run(body) == {key: key for key in range(4500)}
