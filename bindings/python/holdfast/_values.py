"""Python's values as the bytes of a type, and back."""

import numbers
import operator
import re
import struct
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._declare import array_of, is_scalar
from ._errors import OutsideTry
from ._layout import Field, Type, difference
from ._native import Try
from ._place import Object, Place, Stored, view

_FLOAT_FORMATS = {2: "<e", 4: "<f", 8: "<d"}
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
            return float(np.frombuffer(place.read(of.size), of.dtype)[0])
        case "bool":
            return place.read(1) != b"\0"
        case "pointer":
            addr = int.from_bytes(place.read(8), "little")
            if addr == 0:
                return None
            return addr if of.item is None else target(follow(place, addr), of.item)
        case "opaque":
            return _decode_opaque(place, of)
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
    if field.type.kind == "signed" and value >> (width - 1):
        return value - (1 << width)
    return bool(value) if field.type.kind == "bool" else value


def to_numpy(place: Place, element: Type, count: int) -> NDArray[Any]:
    """The library reads straight into the new array."""
    memory = np.empty(count * element.size, np.uint8)
    place.read_into(memory.data)
    return np.ndarray(count, element.dtype, memory.data)


def _bits_of(value: Any, of: Type, width: int) -> int:
    """An integer in two's complement, if it fits."""
    number = operator.index(bool(value) if isinstance(value, np.bool_) else value)
    lowest = -(1 << (width - 1)) if of.kind == "signed" else 0
    highest = 1 if of.kind == "bool" else lowest + (1 << width) - 1
    if not lowest <= number <= highest:
        raise OverflowError(f"{number} does not fit: this {of} holds {lowest} to {highest}")
    return number % (1 << width)


def require(value: object, wanted: Type) -> None:
    if not isinstance(value, Object):
        raise TypeError(f"{value!r} is no {wanted}")
    if why := difference(value._hf_type, wanted):
        raise TypeError(f"a {value._hf_type} is no {wanted}: {why}")


def refuse_opaque(of: Type) -> None:
    if "opaque" in of.kinds:
        raise TypeError(f"only C++ can make or copy a {of}, since it is or contains a library's class")


class Encoder:
    """Makes bytes for one try. It refuses the addresses of any other, whose allocations may have been undone."""

    def __init__(self, attempt: Try | None) -> None:
        #: If None, the first address decides.
        self.attempt = attempt

    def address(self, value: object) -> int:
        """Where an object lies in the space."""
        if not isinstance(value, Object) or not isinstance(value._hf_place, Stored):
            raise TypeError(f"{value!r} has no address in the space; `section.new` gives a value one")
        self._admit(value._hf_place.attempt)
        return value._hf_place.addr

    def encode(self, value: Any, of: Type) -> bytes:
        refuse_opaque(of)
        if isinstance(value, Object) and not is_scalar(of) and value._hf_type.kind == of.kind:
            return self._object(value, of)
        if of.kind == "char" or of.is_chars:
            return self._chars(value, of)
        match of.kind:
            case "signed" | "unsigned" | "bool":
                return _bits_of(value, of, of.size * 8).to_bytes(of.size, "little")
            case "float" if isinstance(value, numbers.Real) and of.size in _FLOAT_FORMATS:
                return struct.pack(_FLOAT_FORMATS[of.size], float(value))
            case "float" if isinstance(value, numbers.Real):
                return np.array(value, of.dtype).tobytes()
            case "text" if isinstance(value, str):
                return value.encode(errors="surrogateescape")
            case "pointer":
                return self._pointer(value, of).to_bytes(8, "little")
            case "array":
                return self._elements(value, of)
            case "struct" if isinstance(value, np.void) and value.dtype.names and "bits" not in of.kinds:
                return self._struct({name: value[name] for name in value.dtype.names}, of)
            case "struct" if isinstance(value, Mapping):
                return self._struct(value, of)
        raise TypeError(f"a {type(value).__name__} cannot be stored as {of}")

    def field(self, value: Any, field: Field, old: bytes) -> bytes:
        """A field's bytes. A bit-field keeps its neighbours' bits from `old`."""
        if field.bits is None:
            return self.encode(value, field.type)
        bits = _bits_of(value, field.type, len(field.bits)) << field.bits.start
        return ((int.from_bytes(old, "little") & ~field.used_bits) | bits).to_bytes(field.size, "little")

    def _admit(self, attempt: Try | None) -> None:
        if attempt is None:
            return
        if self.attempt not in (None, attempt):
            raise OutsideTry("this object belongs to another try; find it again from a root")
        attempt.check()
        self.attempt = attempt

    def _object(self, value: Object, of: Type) -> bytes:
        require(value, of)
        if of.has_addresses:
            self._admit(value._hf_place.attempt)
        return value._hf_place.read(of.size)

    def _chars(self, value: object, of: Type) -> bytes:
        if not isinstance(value, bytes | bytearray):
            raise TypeError(f"{of} takes bytes, not {type(value).__name__}")
        if len(value) > of.size:
            raise ValueError(f"{len(value)} bytes do not fit in {of}")
        return bytes(value).ljust(of.size, b"\0")

    def _pointer(self, value: Any, of: Type) -> int:
        if value is None:
            return 0
        if of.item is None:
            return self.address(value) if isinstance(value, Object) else _bits_of(value, of, 64)
        addr = self.address(value)
        given = value._hf_type
        # As in C, a pointer may lead to the first of several.
        if given.kind != "array" or difference(given.element, of.item):
            require(value, of.item)
        return addr

    def _struct(self, values: Mapping[str, Any], of: Type) -> bytes:
        data = bytearray(of.size)
        for name, value in values.items():
            if name not in of.fields:
                raise TypeError(f"{of} has no field {name!r}")
            field = of.fields[name]
            part = slice(field.offset, field.offset + field.size)
            data[part] = self.field(value, field, bytes(data[part]))
        return bytes(data)

    def _elements(self, values: Any, of: Type) -> bytes:
        if len(values) != of.count:
            raise ValueError(f"{len(values)} values cannot fill {of.count} elements")
        if type(values) is np.ndarray and _converts_whole(values, of.element):
            return values.astype(of.element.dtype.base, copy=False).tobytes()
        return b"".join([self.encode(value, of.element) for value, _ in zip(values, range(of.count), strict=True)])


def _converts_whole(values: NDArray[Any], element: Type) -> bool:
    """Whether NumPy's cast gives what encoding each value would. By itself it would wrap and truncate."""
    dtype = element.dtype
    if element.has_addresses or "bits" in element.kinds or values.shape[1:] != dtype.shape or values.size == 0:
        return False
    if values.dtype == dtype.base:
        return True
    if dtype.base.kind in "iu" and values.dtype.kind in "iu":
        limits = np.iinfo(dtype.base)
        return limits.min <= int(values.min()) and int(values.max()) <= limits.max
    if dtype.base.kind == "f" and values.dtype.kind in "iuf":
        return bool(np.abs(values).max() <= np.finfo(dtype.base).max)
    return False
