"""The bytes of a type as Python's values."""

import re
import struct
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._declare import array_of, is_scalar
from ._layout import Field, Type
from ._place import Place, Stored, view

_KEYED = ("map", "set", "multimap", "multiset")
# With any other size, as in the library's debug mode, a container's insides differ.
_CONTAINER_SIZES = {
    "deque": (80, 88),
    "list": (24, 32),
    **dict.fromkeys(_KEYED, (48,)),
    **{f"unordered_{name}": (56, 64) for name in _KEYED},
}


def decode(place: Place, of: Type) -> Any:
    """The value of a field or an element."""
    if of.kind == "char" or of.is_chars:
        return place.read(of.size).rstrip(b"\0")
    match of.kind:
        case "signed" | "unsigned":
            return int.from_bytes(place.read(of.size), "little", signed=of.kind == "signed")
        case "float":
            of.refuse_ambiguous()
            number = np.frombuffer(place.read(of.size), of.dtype)[0]
            return number if of.size > 8 and np.isfinite(number) and float(number) != number else float(number)
        case "bool":
            return place.read(1) != b"\0"
        case "pointer":
            addr = int.from_bytes(place.read(8), "little")
            if addr == 0:
                return None
            return addr if of.item is None else target(follow(place, addr), of.item)
        case "opaque":
            return _decode_opaque(place, of)
        case "collection":
            collection = view(place, of)
            collection._hf_is_part = True
            return collection
    return view(place, of)


def target(place: Place, of: Type) -> Any:
    """The object that a pointer or a root leads to."""
    return view(place, of, "cell" if is_scalar(of) else "")


def follow(place: Place, addr: int) -> Stored:
    assert place.attempt is not None, "only a try hands out addresses"
    return Stored(place.attempt, addr)


def class_of(of: Type) -> str:
    """The name of a class of C++'s standard library, without a unit or an order. Empty for any other."""
    found = re.match(r"std::(\w+)", of.name)
    return found[1] if found else ""


def _decode_opaque(place: Place, of: Type) -> Any:
    """libstdc++'s ABI fixes these. A container has an allocator of 0 or 8 bytes before its own."""
    name = class_of(of)
    if name in ("atomic", "duration", "time_point", "priority_queue", "queue", "stack"):
        return decode(place, of.holds[0])
    if name == "optional":
        return decode(place, of.holds[0]) if place.at(of.holds[0].size).read(1) != b"\0" else None
    if of.size in _CONTAINER_SIZES.get(name, ()):
        return view(place, of, "container")
    if of.name == "std::vector" and of.size in (24, 32):
        start, end = struct.unpack("<QQ", place.at(of.size - 24).read(16))
        return view(follow(place, start), array_of(of.holds[0], (end - start) // of.holds[0].size))
    if of.name == "std::basic_string" and of.size in (32, 40) and of.holds[0].kind == "char":
        start, length = struct.unpack("<QQ", place.at(of.size - 32).read(16))
        return follow(place, start).read(length)
    return view(place, of)


def read_field(place: Place, field: Field) -> Any:
    place = place.at(field.offset)
    if field.bits is None:
        return decode(place, field.type)
    width = len(field.bits)
    value = (int.from_bytes(place.read(field.size), "little") >> field.bits.start) % (1 << width)
    if field.type.is_signed and value >> (width - 1):
        return value - (1 << width)
    return bool(value) if field.type.kind == "bool" else value


def to_numpy(place: Place, element: Type, count: int) -> NDArray[Any]:
    """The library reads straight into the new array."""
    memory = np.empty(count * element.size, np.uint8)
    place.read_into(memory.data)
    return np.ndarray(count, element.dtype, memory.data)
