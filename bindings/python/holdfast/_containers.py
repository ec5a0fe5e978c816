"""Reading the containers of libstdc++ whose elements are scattered. Its stable ABI fixes their insides.

A container's allocator and functions lie before its pointers, so those are found from its end.
"""

import struct
from collections.abc import Iterator
from itertools import islice
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ._encode import is_pair
from ._keys import contents
from ._layout import Field
from ._objects import Opaque, Span, Struct, copy
from ._place import Object, Place
from ._values import class_of, decode, follow, read_field

# A deque keeps its elements in blocks of at most this size, or of one element.
_DEQUE_BLOCK_BYTES = 512


def _words(place: Place, count: int) -> tuple[int, ...]:
    return struct.unpack(f"<{count}Q", place.read(8 * count))


def _chain(node: Place) -> Iterator[Place]:
    while True:
        yield node
        node = follow(node, *_words(node, 1))


def _in_order(near: Place, top: int) -> Iterator[Place]:
    if top:
        node = follow(near, top)
        left, right = _words(node.at(16), 2)
        yield from _in_order(node, left)
        yield node
        yield from _in_order(node, right)


class _Halves(NamedTuple):
    first: Any
    second: Any


class Pair(_Halves):
    """A key that is a `std::pair`."""

    #: What `holdfast.copy` copies.
    _hf_struct: Struct


def _hashable(key: Any) -> Any:
    if isinstance(key, Struct) and is_pair(key._hf_type):
        pair = Pair(_hashable(key._hf_get("first")), _hashable(key._hf_get("second")))
        pair._hf_struct = key
        return pair
    return copy(key) if isinstance(key, Span) else key


class Container(Opaque, shows="container"):
    """A C++ deque, list, set or map. A loop gives its elements, and for a map `(key, value)`, as `dict` takes them."""

    def __len__(self) -> int:
        return self._locate()[1]

    def __iter__(self) -> Iterator[Any]:
        name = class_of(self._hf_type)
        for place in islice(*self._locate()):
            element = decode(place, self._hf_type.holds[0])
            if name.endswith("map"):
                yield _hashable(element.first), element.second
            else:
                yield _hashable(element) if name.endswith("set") else element

    def __contains__(self, wanted: object) -> bool:
        """A map is asked for a key. It is a search through all the elements."""
        name, of = class_of(self._hf_type), self._hf_type.holds[0]
        if name in ("deque", "list") and isinstance(wanted, Object):
            return any(each == wanted for each in self)
        key = of.fields["first"] if name.endswith("map") else Field(0, of)
        wanted = contents(wanted, key.type)
        return any(contents(read_field(place, key), key.type) == wanted for place in islice(*self._locate()))

    def numpy(self) -> NDArray[Any]:
        """A copy of the elements, which outlives the try. A map's are records of `first` and `second`."""
        element = self._hf_type.holds[0]
        parts = [place.read(element.size) for place in islice(*self._locate())]
        return np.ndarray(len(parts), element.dtype, bytearray().join(parts))

    def _locate(self) -> tuple[Iterator[Place], int]:
        """The elements' places, and how many of those count."""
        name, end = class_of(self._hf_type), self._hf_place.at(self._hf_type.size)
        if name == "deque":
            return self._locate_in_blocks(_words(end.at(-64), 8))
        if name == "list":
            first, _, count = _words(end.at(-24), 3)
            nodes, links_bytes = _chain(follow(end, first)), 16
        elif name.startswith("unordered_"):
            first, count = _words(end.at(-40), 2)
            nodes, links_bytes = _chain(follow(end, first)), 8
        else:
            top, _, _, count = _words(end.at(-32), 4)
            nodes, links_bytes = _in_order(end, top), 32
        offset = max(links_bytes, self._hf_type.holds[0].align)
        return (node.at(offset) for node in nodes), count

    def _locate_in_blocks(self, iterators: tuple[int, ...]) -> tuple[Iterator[Place], int]:
        near, size = self._hf_place, self._hf_type.holds[0].size
        per_block = max(_DEQUE_BLOCK_BYTES // size, 1)

        def position(element: int, block_start: int, _block_end: int, place_in_table: int) -> int:
            return place_in_table // 8 * per_block + (element - block_start) // size

        def place_of(nth: int) -> Place:
            (block,) = _words(follow(near, nth // per_block * 8), 1)
            return follow(near, block + nth % per_block * size)

        positions = range(position(*iterators[:4]), position(*iterators[4:]))
        return map(place_of, positions), len(positions)
