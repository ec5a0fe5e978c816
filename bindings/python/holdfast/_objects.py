"""Structs, single values and arrays in place. Each use of one is a read or a write of its try."""

from __future__ import annotations

import itertools
import operator
from abc import abstractmethod
from collections.abc import Iterator, Mapping, Sequence
from typing import TYPE_CHECKING, Any, Generic, SupportsIndex, TypeVar, cast, overload

import numpy as np
from numpy.typing import NDArray

from ._declare import array_of, declare
from ._encode import Encoder, store
from ._layout import Field, Type
from ._place import Copied, Object, Place, Stored, view
from ._values import decode, read_field, target, to_numpy

T = TypeVar("T")
ObjectT = TypeVar("ObjectT", bound=Object)

# How far a loop over an array fetches ahead.
_PREFETCH_BYTES = 256 << 10

_cuts = itertools.count()


class Struct(Object, shows="struct"):
    """A struct, whose fields are its attributes. Declare one by deriving a class with annotations.

    Calling such a class makes a value to store. The fields that are left out are zero.
    """

    def __init__(self, /, **fields: object) -> None:
        of = declare(type(self))
        encoder = Encoder(None)
        data = encoder.encode(fields, of)
        vars(self).update(_hf_place=Copied(encoder.attempt, data), _hf_type=of)

    def _hf_get(self, name: str) -> Any:
        return read_field(self._hf_place, field_of(self, name))

    def _hf_set(self, name: str, value: object) -> None:
        store(self, self._hf_place, field_of(self, name), value)

    # Hidden from type checkers, so that they report a misspelt field.
    if not TYPE_CHECKING:
        __getattr__ = _hf_get
        __setattr__ = _hf_set

    def __eq__(self, other: object) -> bool:
        # A lookup takes some of these for a struct, so False would mislead.
        if isinstance(other, tuple | Mapping | np.void):
            raise TypeError(f"a {self._hf_type} cannot be compared with a {type(other).__name__}; compare its fields")
        return super().__eq__(other)

    __hash__ = Object.__hash__

    def __dir__(self) -> list[str]:
        return [*super().__dir__(), *self._hf_type.fields]

    def __repr__(self) -> str:
        if isinstance(self._hf_place, Stored) or "opaque" in self._hf_type.kinds:
            return super().__repr__()
        fields = (f"{name}={self._hf_get(name)!r}" for name in self._hf_type.fields)
        return f"{self._hf_type}({', '.join(fields)})"


def field_of(struct: Object, name: str) -> Field:
    fields = struct._hf_type.fields
    if name not in fields:
        raise AttributeError(f"{struct._hf_type} has no field {name!r}, only {', '.join(fields)}")
    return fields[name]


class Cell(Object, Generic[T], shows="cell"):
    """One number, string of bytes or pointer, to which a root or a pointer leads."""

    @property
    def value(self) -> T:
        return cast(T, decode(self._hf_place, self._hf_type))

    @value.setter
    def value(self, value: T) -> None:
        store(self, self._hf_place, Field(0, self._hf_type), value)


class Opaque(Object, shows="opaque"):
    """An object of a C++ library's class. `bytes` gives its own bytes."""

    def __bytes__(self) -> bytes:
        return self._hf_bytes()


def _is_byte(of: Type) -> bool:
    return of.size == 1 and of.kind in ("signed", "unsigned")


class Elements(Object, Sequence[T]):
    """What `Span` and `Array` share. A slice is a `Span` of the same memory."""

    @abstractmethod
    def _locate(self) -> tuple[Place, int]:
        """The first element's place, and the number of elements."""

    def _part(self, index: SupportsIndex | slice) -> tuple[Place, Field]:
        """The first element's place, and where the chosen ones lie from there."""
        first, count = self._locate()
        element = self._hf_type.element
        if isinstance(index, slice):
            chosen = range(count)[index]
            if chosen.step != 1:
                raise ValueError("a slice of the space can have no step; slice `numpy()` instead")
            return first, Field(chosen.start * element.size, array_of(element, len(chosen)))
        nth = operator.index(index)
        if not -count <= nth < count:
            raise IndexError(f"there is no element {nth} among {count}")
        return first, Field(nth % count * element.size, element)

    def __len__(self) -> int:
        return self._locate()[1]

    @overload
    def __getitem__(self, index: SupportsIndex) -> T: ...
    @overload
    def __getitem__(self, index: slice) -> Span[T]: ...
    def __getitem__(self, index: SupportsIndex | slice) -> Any:
        first, part = self._part(index)
        if isinstance(index, slice):
            return view(first.at(part.offset), part.type, cuts=(*self._hf_cuts, next(_cuts)))
        return read_field(first, part)

    @overload
    def __setitem__(self, index: SupportsIndex, value: T) -> None: ...
    @overload
    def __setitem__(self, index: slice, value: Sequence[T] | NDArray[Any]) -> None: ...
    def __setitem__(self, index: SupportsIndex | slice, value: object) -> None:
        store(self, *self._part(index), value)

    def __iter__(self) -> Iterator[T]:
        first, count = self._locate()
        element = self._hf_type.element
        ahead = _PREFETCH_BYTES // max(element.size, 1) + 1
        for index in range(count):
            place = first.at(index * element.size)
            if index % ahead == 0 and isinstance(place, Stored):
                place.attempt.prefetch(place.addr, min(ahead, count - index) * element.size)
            yield decode(place, element)

    def __eq__(self, other: object) -> bool:
        if isinstance(other, list | tuple) or (isinstance(other, bytes) and _is_byte(self._hf_type.element)):
            return list(self) == list(other)
        return super().__eq__(other)

    def __hash__(self) -> int:
        raise TypeError(f"{self!r} may change, as a list may; hash a tuple of it, or its holdfast.address")

    def numpy(self) -> NDArray[Any]:
        """A copy of the elements, which outlives the try. Structs become records."""
        first, count = self._locate()
        return to_numpy(first, self._hf_type.element, count)

    def __array__(self, dtype: np.dtype[Any] | None = None, copy: bool | None = None) -> NDArray[Any]:
        if copy is False:
            raise ValueError("NumPy can only have a copy of what is in the space")
        return np.asarray(self.numpy(), dtype)

    def __bytes__(self) -> bytes:
        first, count = self._locate()
        return first.read(count * self._hf_type.element.size)


class Span(Elements[T], shows="array"):
    """Elements that follow one another. As a field it is declared `Annotated[Span[T], LENGTH]`."""

    def _locate(self) -> tuple[Place, int]:
        if isinstance(self._hf_place, Stored):
            self._hf_place.attempt.check()
        return self._hf_place, self._hf_type.count

    def _hf_identity(self) -> object:
        return tuple(self) if isinstance(self._hf_place, Copied) else super()._hf_identity()

    def __hash__(self) -> int:
        """A copy hashes as the tuple that it equals."""
        if isinstance(self._hf_place, Stored):
            return super().__hash__()
        if _is_byte(self._hf_type.element):
            raise TypeError(f"a {self._hf_type} equals both bytes and a tuple, which hash apart; convert it to either")
        return hash(tuple(self))


def address(of: Object) -> int:
    """Where an object lies. `Section.at` finds it there in a later section, if this try commits."""
    return Encoder(None).address(of)


def type_of(of: Object) -> Type:
    """An object's type, with its fields and all that they lead to."""
    return of._hf_type


def copy(of: ObjectT) -> ObjectT:
    """An object's own bytes as they are now. They can be read after the try, but not what their pointers lead to."""
    if isinstance(of, tuple):
        of = getattr(of, "_hf_struct", of)
    return cast(ObjectT, target(Copied(of._hf_place.attempt, of._hf_bytes()), of._hf_type))


def record(of: Struct) -> np.void:
    """A copy of a struct as a NumPy record."""
    made = cast(np.void, to_numpy(of._hf_place, of._hf_type, 1)[0])
    of._hf_occupant.record = made
    return made
