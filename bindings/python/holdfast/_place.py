"""Where an object's bytes are: in the space as one try sees it, or in this process."""

from __future__ import annotations

from dataclasses import dataclass
from typing import Any, ClassVar

import numpy as np

from ._layout import Type
from ._native import Try
from ._occupants import Extent, Occupant, occupant_at

ADDRESS_MASK = (1 << 64) - 1


@dataclass(frozen=True, slots=True)
class Stored:
    """An address within a try. The try refuses all work once it is over."""

    attempt: Try
    addr: int

    def at(self, offset: int) -> Stored:
        return Stored(self.attempt, (self.addr + offset) & ADDRESS_MASK)

    def read(self, size: int) -> bytes:
        # Unlike a bytearray, this touches no memory before the library has checked the range.
        data = np.empty(size, np.uint8)
        self.read_into(data.data)
        return data.tobytes()

    def read_into(self, buffer: memoryview) -> None:
        self.attempt.read_into(self.addr, buffer)

    def write(self, data: bytes) -> None:
        self.attempt.write(self.addr, data)


@dataclass(frozen=True, slots=True)
class Copied:
    """Bytes that never change. Any addresses among them are good only in `attempt`."""

    attempt: Try | None
    data: bytes
    offset: int = 0

    def at(self, offset: int) -> Copied:
        return Copied(self.attempt, self.data, self.offset + offset)

    def read(self, size: int) -> bytes:
        return self.data[self.offset : self.offset + size]

    def read_into(self, buffer: memoryview) -> None:
        buffer[:] = self.read(len(buffer))

    def write(self, data: bytes) -> None:
        raise TypeError("this is a copy, so a change would never reach the space; store a new value instead")


Place = Stored | Copied

#: The class for each kind of type and each name of a collection, as `Object._hf_shows` gives them.
CLASSES: dict[str, type[Object]] = {}


class Object:
    """The base of structs, arrays and collections: a type at a place."""

    # The prefix keeps these apart from any struct's fields.
    _hf_place: Place
    _hf_type: Type
    _hf_occupant = Occupant()
    _hf_cuts: tuple[int, ...] = ()
    _hf_shows: ClassVar[str] = ""

    def __init_subclass__(cls, shows: str = "") -> None:
        super().__init_subclass__()
        if shows:
            cls._hf_shows = shows
            CLASSES[shows] = cls

    def __init__(self) -> None:
        raise TypeError(f"a {type(self).__name__} is made by a section: see `new`, `new_span` and `create`")

    def __repr__(self) -> str:
        place = self._hf_place
        return f"<{self._hf_type} at {place.addr:#x}>" if isinstance(place, Stored) else f"<{self._hf_type}>"

    def __eq__(self, other: object) -> bool:
        """Objects in the space are equal if they are the same object, and copies if they have the same contents."""
        if not isinstance(other, Object):
            return NotImplemented
        if type(self._hf_place) is not type(other._hf_place):
            raise TypeError("an object in the space is compared by its address; compare holdfast.copy of it instead")
        return self._hf_identity() == other._hf_identity()

    def __hash__(self) -> int:
        return hash(self._hf_identity())

    def __reduce__(self) -> str:
        raise TypeError("objects of the space cannot be pickled or copied so; use holdfast.copy, record or numpy")

    def _hf_bind(self, place: Place, of: Type) -> None:
        vars(self).update(_hf_place=place, _hf_type=of)
        if isinstance(place, Stored) and of.kind in ("struct", "array"):
            vars(self).update(_hf_occupant=occupant_at(place.attempt, self._hf_extent(place)))

    def _hf_extent(self, first: Stored) -> Extent:
        """Where its fields or elements lie, given the place of the first."""
        return Extent(first.addr, first.addr + self._hf_type.size, self._hf_type.nesting, self._hf_cuts)

    def _hf_bytes(self) -> bytes:
        """What storing or copying it takes."""
        return self._hf_place.read(self._hf_type.size)

    def _hf_identity(self) -> object:
        place, size = self._hf_place, self._hf_type.size
        if isinstance(place, Stored):
            return "stored", size, place.addr
        return "copied", size, int.from_bytes(place.read(size), "little") & self._hf_type.used_bits


def view(place: Place, of: Type, shown_as: str = "", *, cuts: tuple[int, ...] = ()) -> Any:
    """The object of a type at a place. This reads nothing but a collection's handle."""
    made = object.__new__(of.declared_by or CLASSES[shown_as or (of.name if of.kind == "collection" else of.kind)])
    vars(made).update(_hf_cuts=cuts)
    made._hf_bind(place, of)
    return made
