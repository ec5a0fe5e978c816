"""Each kind of C++ field: Python and `show` read what C++ stored, and Python stores it back with no byte changed."""

import json
import re
from pathlib import Path

import numpy as np
import pytest

import holdfast
from holdfast._layout import parse

KINDS = ["Numbers", "Chars", "Bits", "Overlaid", "Unlisted", "Tucked", "Linked", "Nested"]
KINDS += ["Rarer", "Flags", "Packed", "Aligned", "Spaced", "Library"]


@pytest.fixture(scope="module")
def program(cluster):
    flags = cluster.run("pkg-config", "--cflags", "--libs", "holdfast").split()
    cluster.run("g++", "-std=c++17", Path(__file__).parent / "programs/fields.cpp", *flags, "-o", "fields")
    return cluster.folder / "fields"


@pytest.fixture(scope="module", params=[1, 2])
def stored(request, cluster, program):
    """The start of the roots' names, and the numbers that C++ sees."""
    prefix = f"fields{request.param}"
    return prefix, json.loads(cluster.run(program, prefix, str(request.param)))


def steps_of(path):
    return [int(step) if step.isdigit() else step for step in re.findall(r"\w+", path)]


def test_python_reads_the_numbers_that_cpp_stored(space, stored):
    prefix, numbers = stored

    def read(section, kind, *steps):
        found = section.root(prefix + kind).array[0]
        for step in steps:
            found = found[step] if isinstance(step, int) else getattr(found, step)
        return found

    for path, number in numbers.items():
        assert space.run_read_only(read, *steps_of(path)).as_integer_ratio() == number.as_integer_ratio(), path


def test_show_reads_them_too(cluster, space, stored):
    prefix, numbers = stored
    command = "holdfast", "show", "--json", "--cluster", cluster.file

    def shown_path(path):
        return prefix + path.replace(".", ".array[0].", 1)

    shown = {kind: json.loads(cluster.run(*command, f"{prefix}{kind}.array[0]")) for kind in KINDS}
    assert "bytes" in shown["Numbers"]["wide"]
    for path, number in numbers.items():
        assert path == "Numbers.wide" or json.loads(cluster.run(*command, shown_path(path))) == number, path
    chars = space.run_read_only(lambda section: as_dict(section.root(prefix + "Chars").array[0]))
    assert {field: as_bytes(value).rstrip(b"\0") for field, value in shown["Chars"].items()} == chars


def as_bytes(shown):
    if isinstance(shown, dict):
        return shown["escaped"].encode().decode("unicode_escape").encode("latin-1")
    return bytes([shown % 256]) if isinstance(shown, int) else shown.encode()


def dirty_copy(records):
    """As `records.copy()`, which leaves to chance what lies between the fields."""
    made = np.frombuffer(bytearray(b"\xa5" * records.nbytes), records.dtype)
    copy_fields(made, records)
    return made


def copy_fields(to, source):
    for name in source.dtype.names or ():
        copy_fields(to[name], source[name])
    if not source.dtype.names:
        to.view(f"V{to.itemsize}")[...] = source.view(f"V{to.itemsize}")


def reordered(records):
    made = np.zeros(len(records), [(name, records.dtype[name]) for name in reversed(records.dtype.names)])
    copy_fields(made, records)
    return made


def as_dict(struct):
    names = holdfast.type_of(struct).fields
    return {name: getattr(struct, name) for name in (["kind", "cents"] if "cents" in names else names)}


def by_fields(kept):
    for each in kept.array:
        for name, value in as_dict(each).items():
            setattr(each, name, value)


def one_by_one(convert):
    def store(kept):
        for nth in range(8):
            kept.map[nth] = convert(kept.map[nth])
            kept.array[nth] = convert(kept.array[nth])

    return store


def as_rows(convert):
    def store(kept):
        kept.map.update(convert(kept.map.numpy()))
        kept.array[:] = convert(kept.array.numpy())

    return store


def requeue(kept):
    for entry in [kept.queue.pop() for _ in range(8)]:
        kept.queue.push(*entry)


WAYS = {
    "slices": lambda kept: kept.array.__setitem__(slice(None), kept.array[:]),
    "lists": lambda kept: kept.array.__setitem__(slice(None), list(kept.array)),
    "objects": one_by_one(lambda struct: struct),
    "queued": requeue,
    "fields": by_fields,
    "copies": one_by_one(holdfast.copy),
    "dicts": one_by_one(as_dict),
    "empty dicts": one_by_one(lambda _: {}),
    "entries": lambda kept: kept.map.update(kept.map.entries()),
    "names": lambda kept: kept.by_name.update(kept.by_name.numpy()),
    "records": one_by_one(holdfast.record),
    "records in rows": as_rows(lambda records: records),
    "records copied": as_rows(dirty_copy),
    "records reordered": as_rows(reordered),
    "records listed": as_rows(list),
    "records as a recarray": as_rows(lambda records: records.view(np.recarray)),
}


@pytest.mark.parametrize("kind", KINDS)
def test_storing_back_changes_no_byte(space, stored, kind):
    def contents(section, kept):
        values = [*kept.array, *(kept.map[nth] for nth in range(8)), *(kept.by_name[str(nth)] for nth in range(8))]
        return [each._hf_bytes() for each in values + [value for _, value in kept.queue.entries()]]

    def body(section):
        kept = section.root(stored[0] + kind)
        before = contents(section, kept)
        for way, store in WAYS.items():
            if kind == "Library":
                with pytest.raises(TypeError, match="only C"):
                    kept.queue.push(*kept.queue.peek()) if way == "queued" else store(kept)
            elif way.startswith("records") and kind in ("Bits", "Flags", "Unlisted"):
                with pytest.raises(TypeError, match="a record of"):
                    store(kept)
            elif (way, kind) == ("records reordered", "Overlaid"):
                # Apart from the other members, NumPy has made the bool's byte 1.
                with pytest.raises(ValueError, match="contradicts"):
                    store(kept)
            else:
                store(kept)
            assert contents(section, kept) == before, way

    space.run(body)


@pytest.mark.parametrize(("kind", "field"), [("Bits", "whole"), ("Unlisted", "last"), ("Linked", "id")])
def test_a_record_that_cannot_stand_alone_changes_an_entry_but_makes_none(space, stored, kind, field):
    def body(section):
        table = section.root(stored[0] + kind).map
        records = dirty_copy(table.numpy())
        records["value"][field] = 5
        table.update(records)
        assert {getattr(value, field) for value in table.values()} == {5}
        records["key"] += 8
        with pytest.raises(TypeError, match="record"):
            table.update(records)
        assert len(table) == 8

    space.run(body)


def test_a_field_that_is_called_f1_hides_no_unnamed_one():
    fields = [{"name": "f1", "offset": 0, "type": 1}, {"offset": 4, "type": 1, "bits": {"first": 0, "count": 3}}]
    types = [{"name": "Keys", "kind": "struct", "size": 8, "fields": fields}, {"kind": "signed", "size": 4}]
    keys = parse(json.dumps({"version": 1, "types": types}).encode())
    assert {name: field.offset for name, field in keys.fields.items()} == {"f1": 0, "f1_": 4}
    assert json.loads(keys.json)["types"] == types
