"""Keys that are equal hash alike, and `in` agrees with a lookup or raises."""

from pathlib import Path
from typing import Annotated

import pytest

from holdfast import Map, OrderedMap, Span, Struct, copy, i32, i64, u8


@pytest.mark.parametrize("kind", [Map, OrderedMap])
def test_a_key_that_is_an_array_hashes_as_its_tuple(space, kind):
    def body(section):
        stored, model = section.create(kind[Annotated[Span[i64], 2], i64]), {(3, 1): 10, (60, 7): 20}
        stored.update(model)
        assert all(key in model for key in stored) and dict(stored)[60, 7] == 20
        assert stored.keys() - {(60, 7)} == {(3, 1)}
        assert stored == model and stored != {(3, 1): 10}

    space.run(body)


def test_what_cannot_hash_as_its_equals_do_is_refused(space):
    class Leg(Struct):
        ends: Annotated[Span[i32], 2]

    def body(section):
        by_bytes = section.create(Map[Annotated[Span[u8], 2], i64])
        by_bytes[b"ab"] = 1
        (key,) = by_bytes
        assert key == b"ab" and key == (97, 98) and by_bytes == {b"ab": 1}
        second = section.create(Map[Annotated[Span[u8], 2], i64])
        second.update(by_bytes)
        assert second == by_bytes and second != {"too long": 1}
        leg = Leg(ends=(1, 2))
        in_place = section.new(leg).ends
        assert in_place == (1, 2)
        for question in (lambda: key in {b"ab"}, lambda: in_place in {(1, 2)}, lambda: leg in [{"ends": (1, 2)}]):
            with pytest.raises(TypeError):
                question()

    space.run(body)


def test_a_cpp_container_finds_its_keys_or_raises(cluster, space, name):
    def body(section):
        book = section.root(name)
        ((pair, _),) = book.miles
        for container, present, absent, unfit in (
            (book.miles, [(1, 2), {"first": 1, "second": 2}, pair], (2, 1), "12"),
            (book.weights, [(60, 7), [60, 7]], (60, 8), 60),
            (book.billed, ["Acme", b"Acme"], "Acm", 7),
            (book.rounds, [("Al", (4, 5))], ("Al", [4]), ("Al",)),
            (book.rates, [0.1], 0.2, "0.1"),
        ):
            assert all(key in container for key in present) and absent not in container
            with pytest.raises(TypeError):
                assert unfit in container
        assert dict(book.weights)[60, 7] == 20 and dict(book.miles)[1, 2] == 3.5 and pair.second == 2
        assert set(book.rounds) == {(b"Al", (4, 5))}

    def store_a_pair(section):
        book = section.root(name)
        ((pair, _),) = book.miles
        book.best, book.tolls[pair] = pair, 5
        assert book.best.second == 2 and book.tolls[copy(pair)] == 5
        assert book.tolls == {pair: 5} and book.tolls == {(1, 2): 5} and book.tolls != {(2, 1): 5}
        with pytest.raises(TypeError):
            assert book.tolls == {(1, 2, 3): 5}

    flags = cluster.run("pkg-config", "--cflags", "--libs", "holdfast-plain").split()
    cluster.run("g++", "-std=c++20", Path(__file__).parent / "programs/book.cpp", *flags, "-o", "book")
    cluster.run("./book", name)
    space.run_read_only(body)
    space.run(store_a_pair)
