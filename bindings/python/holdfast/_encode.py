"""Python's values as the bytes of a type."""

import numbers
import operator
import struct
from collections.abc import KeysView, Mapping, Sequence, Set
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._declare import is_scalar
from ._errors import OutsideTry
from ._layout import Field, Type, difference
from ._native import Try
from ._occupants import Extent, is_any_slice_live, note_replaced
from ._patch import Patch, as_number, join, repeat_mask
from ._place import Object, Place, Stored

_FLOAT_FORMATS = {2: "<e", 4: "<f", 8: "<d"}


def store(owner: Object, first: Place, field: Field, value: object) -> None:
    """Writes a value to a field or to elements of `owner`, which begin at `first`, whole or not at all."""
    place = first.at(field.offset)
    patch = Encoder(place.attempt).field(value, field)
    place.write(patch.over(place.read(field.size) if patch.needs_old else None))
    if isinstance(first, Stored) and (
        not is_scalar(field.type) or (is_any_slice_live() and isinstance(owner, Sequence))
    ):
        _note_stored(owner._hf_extent(first), first.at(field.offset), field.type, value)


def _note_stored(owner: Extent, place: Stored, of: Type, value: Any) -> None:
    if isinstance(value, Object) and value._hf_place == place and value._hf_type.kind == of.kind:
        return
    names = value.dtype.names if isinstance(value, np.void) else value if isinstance(value, Mapping) else None
    if of.kind != "struct" or names is None or len(names) == len(of.fields):
        note_replaced(place.attempt, owner, place.addr, place.addr + of.size, value)
        return
    # To name only some fields is to set each of them.
    whole = Extent(place.addr, place.addr + of.size, of.nesting)
    for name in names:
        if not is_scalar(of.fields[name].type):
            _note_stored(whole, place.at(of.fields[name].offset), of.fields[name].type, value[name])


def require(value: object, wanted: Type) -> None:
    if not isinstance(value, Object):
        raise TypeError(f"{value!r} is no {wanted}")
    if why := difference(value._hf_type, wanted):
        raise TypeError(f"a {value._hf_type} is no {wanted}: {why}")


def is_pair(of: Type) -> bool:
    return of.name == "pair" and list(of.fields) == ["first", "second"]


def refuse_opaque(of: Type) -> None:
    if "opaque" in of.kinds:
        raise TypeError(f"only C++ can make or copy a {of}, since it is or contains a library's class")


def plain_array(values: Any) -> NDArray[Any]:
    """The values of a DataFrame, a subclass of NumPy's array, or the like."""
    if isinstance(values, np.ma.MaskedArray) and np.ma.getmaskarray(values).tobytes().strip(b"\0"):
        raise ValueError("a masked value cannot be stored; fill it, or leave it out")
    return np.asarray(values)


class Encoder:
    """Makes bytes for one try. It refuses the addresses of any other, whose allocations may have been undone."""

    def __init__(self, attempt: Try | None, *, is_keyed: bool = False) -> None:
        #: If None, the first address decides.
        self.attempt = attempt
        #: A key says which entry a record came from. A position does not, since the rows may have been sorted.
        self.is_keyed = is_keyed

    def address(self, value: object) -> int:
        """Where an object lies in the space."""
        if not isinstance(value, Object) or not isinstance(value._hf_place, Stored):
            raise TypeError(f"{value!r} has no address in the space; `section.new` gives a value one")
        self._admit(value._hf_place.attempt)
        if value._hf_type.kind == "collection" and value._hf_bytes() != value._hf_place.read(value._hf_type.size):
            raise TypeError(f"another collection has replaced {value!r}; `section.new` gives this one a new address")
        return value._hf_place.addr

    def encode(self, value: Any, of: Type) -> bytes:
        """The bytes for a new place."""
        return self.patch(value, of).over(None)

    def field(self, value: Any, field: Field) -> Patch:
        if field.bits is None:
            return self.patch(value, field.type)
        bits = _bits_of(value, field.type, len(field.bits)) << field.bits.start
        return Patch(bits.to_bytes(field.size, "little"), kept=_all_bits(field.size) ^ field.used_bits)

    def patch(self, value: Any, of: Type) -> Patch:
        refuse_opaque(of)
        if isinstance(value, Object) and not is_scalar(of) and value._hf_type.kind == of.kind:
            return Patch(self._object(value, of))
        if of.kind == "char" or of.is_chars:
            return Patch(_chars(value, of))
        if isinstance(value, np.generic) and value.dtype == of.dtype:
            return self.rows(value.tobytes(), of, 1)
        match of.kind:
            case "signed" | "unsigned" | "bool":
                return Patch(_bits_of(value, of, of.size * 8).to_bytes(of.size, "little"))
            case "float" if isinstance(value, numbers.Real):
                return _float(value, of)
            case "text" if isinstance(value, str):
                return Patch(value.encode(errors="surrogateescape"))
            case "pointer":
                return Patch(self._pointer(value, of).to_bytes(8, "little"))
            case "array":
                return self._elements(value, of)
            case "struct" if isinstance(value, np.void) and value.dtype.names:
                self._refuse_partial(of)
                patch = self._struct({name: value[name] for name in value.dtype.names}, of)
                return patch._replace(is_partial=of.hides_fields)
            case "struct" if isinstance(value, Mapping):
                return self._struct(value, of)
            case "struct" if isinstance(value, tuple) and len(value) == 2 and is_pair(of):
                return self._struct({"first": value[0], "second": value[1]}, of)
        raise TypeError(f"a {type(value).__name__} cannot be stored as {of}")

    def _admit(self, attempt: Try | None) -> None:
        if attempt is None:
            return
        if self.attempt not in (None, attempt):
            raise OutsideTry("this object belongs to another try; find it again from a root")
        attempt.check()
        self.attempt = attempt

    def _object(self, value: Object, of: Type) -> bytes:
        require(value, of)
        if value._hf_occupant.is_replaced:
            raise ValueError(f"{value!r} was replaced after it was read; read it again, or `holdfast.copy` it sooner")
        if of.has_addresses:
            self._admit(value._hf_place.attempt)
        return value._hf_bytes()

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

    def _struct(self, values: Mapping[str, Any], of: Type) -> Patch:
        data = covered = quoted = 0
        is_partial = False
        for name, value in values.items():
            if name not in of.fields:
                raise TypeError(f"{of} has no field {name!r}")
            field = of.fields[name]
            part, shift = self.field(value, field), 8 * field.offset
            mask = (_all_bits(field.size) ^ part.kept) << shift
            bits = as_number(part.data) << shift & mask
            if (data ^ bits) & covered & mask:
                raise ValueError(f"{name!r} contradicts another field of {of} that has the same bytes; give only one")
            data |= bits
            covered |= mask
            quoted |= part.quoted << shift
            is_partial |= part.is_partial
        return Patch(data.to_bytes(of.size, "little"), _all_bits(of.size) ^ covered, quoted, is_partial)

    def _elements(self, values: Any, of: Type) -> Patch:
        if isinstance(values, Mapping | Set) and not isinstance(values, KeysView):
            raise TypeError(f"a {type(values).__name__} is no sequence, so it cannot be stored as {of}")
        if hasattr(values, "__array__") and not isinstance(values, Object | bytes):
            values = plain_array(values)
        if len(values) != of.count:
            raise ValueError(f"{len(values)} values cannot fill {of.count} elements")
        if isinstance(values, np.ndarray) and _converts_whole(values, of.element):
            return self.rows(values.astype(of.element.dtype.base, copy=False).tobytes(), of.element, of.count)
        return join([self.patch(value, of.element) for value, _ in zip(values, range(of.count), strict=True)])

    def rows(self, data: bytes, of: Type, count: int) -> Patch:
        """Values in the type's own dtype. NumPy's copies have any bytes where that has no field."""
        self._refuse_partial(of)
        kept = repeat_mask(_all_bits(of.size) ^ of.recorded_bits, of.size, count)
        return Patch(data, kept, repeat_mask(of.address_bits, of.size, count), of.hides_fields)

    def _refuse_partial(self, of: Type) -> None:
        if of.hides_fields and not self.is_keyed:
            raise TypeError(f"a record of {of} lacks its bit-fields or unlisted fields; set fields, or store a copy")


def _all_bits(size: int) -> int:
    return (1 << 8 * size) - 1


def _bits_of(value: Any, of: Type, width: int) -> int:
    """An integer in two's complement, if it fits."""
    number = operator.index(bool(value) if isinstance(value, np.bool_) else value)
    lowest = -(1 << (width - 1)) if of.is_signed else 0
    highest = 1 if of.kind == "bool" else lowest + (1 << width) - 1
    if not lowest <= number <= highest:
        raise OverflowError(f"{number} does not fit: this {of} holds {lowest} to {highest}")
    return number % (1 << width)


def _chars(value: object, of: Type) -> bytes:
    if not isinstance(value, bytes | bytearray):
        raise TypeError(f"{of} takes bytes, not {type(value).__name__}")
    if len(value) > of.size:
        raise ValueError(f"{len(value)} bytes do not fit in {of}")
    return bytes(value).ljust(of.size, b"\0")


def _float(value: Any, of: Type) -> Patch:
    if of.size in _FLOAT_FORMATS:
        return Patch(struct.pack(_FLOAT_FORMATS[of.size], float(value)))
    of.refuse_ambiguous()
    return Patch(np.array(value, of.dtype).tobytes(), kept=_all_bits(of.size) ^ of.used_bits)


def _converts_whole(values: NDArray[Any], element: Type) -> bool:
    """Whether NumPy's cast gives what encoding each value would. By itself it would wrap and truncate."""
    dtype = element.dtype
    if values.shape[1:] != dtype.shape or values.size == 0:
        return False
    if values.dtype == dtype.base:
        return True
    if element.has_addresses:
        return False
    if dtype.base.kind in "iu" and values.dtype.kind in "iu":
        limits = np.iinfo(dtype.base)
        return limits.min <= int(values.min()) and int(values.max()) <= limits.max
    if dtype.base.kind == "f" and values.dtype.kind in "iuf":
        return bool(np.abs(values).max() <= np.finfo(dtype.base).max)
    return False
