"""What a section's body can do: find roots, allocate, and reach memory by address."""

import operator
from collections.abc import Callable
from typing import Any, TypeVar, overload

from ._collections import Collection, create_handle
from ._declare import array_of, declare
from ._encode import Encoder, refuse_opaque, require
from ._errors import Invalid
from ._layout import Field, Type, parse
from ._native import Try
from ._objects import Cell, ObjectT, Span, Struct, field_of
from ._place import Copied, Object, Stored, view
from ._values import target

CollectionT = TypeVar("CollectionT", bound=Collection)


def _name_bytes(name: str) -> bytes:
    return str.encode(name, errors="surrogateescape")


class Section:
    """One try of a section. It and its objects raise `OutsideTry` once the try is over.

    Wherever a method takes a type, that is a declared one, such as `Job` or `Map[str, Ptr[Job]]`, or a stored `Type`.
    """

    def __init__(self, attempt: Try) -> None:
        self._attempt = attempt
        self._encoder = Encoder(attempt)

    @property
    def tries(self) -> int:
        """How many tries the section has begun, this one included."""
        return self._attempt.tries()

    def set_name(self, name: str) -> None:
        """Names the section, for the slow log, `holdfast conflicts` and `holdfast watch`."""
        self._attempt.set_name(str.encode(name, errors="backslashreplace").decode())

    def id(self) -> bytes:
        """This try's name, for `Space.outcome`."""
        return self._attempt.id()

    def wait_for_change(self, seconds: float) -> bool:
        """Sleeps until something that the try has read changes, and says whether it did. If so, the body runs again."""
        return self._attempt.wait_for_change(seconds)

    def roots(self) -> dict[str, int]:
        """Every root's name and address."""
        return {name.decode(errors="surrogateescape"): addr for name, addr in self._attempt.roots()}

    @overload
    def root(self, name: str, of: type[ObjectT]) -> ObjectT: ...
    @overload
    def root(self, name: str, of: Type | None = None) -> Any: ...
    def root(self, name: str, of: Any = None) -> Any:
        """The object under a root, typed by the root's stored layout. If a type is given, it must agree with that.

        Raises `KeyError` if there is no such root.
        """
        declared = None if of is None else declare(of)
        addr = self._attempt.root_get(_name_bytes(name), None if declared is None else declared.json)
        if addr == 0:
            raise KeyError(name)
        if declared is not None:
            return self.at(addr, declared)
        layout = self._attempt.root_layout(_name_bytes(name))
        if layout is None:
            raise Invalid(f"the root {name!r} has no layout, so record its type: section.record_layout(name, TYPE)")
        return self.at(addr, parse(layout))

    def root_or_create(self, name: str, of: type[ObjectT], make: Callable[[], ObjectT] | None = None) -> ObjectT:
        """The same, but a missing root is first set to what `make` gives: by default zeros, or an empty collection."""
        if self._attempt.root_get(_name_bytes(name), None) == 0:
            declared = declare(of)
            blank = self.create if declared.kind == "collection" else self.new
            made = blank(declared) if make is None else make()
            require(made, declared)
            self.set_root(name, made)
        return self.root(name, of)

    def record_layout(self, name: str, of: type[Object] | Type) -> None:
        """Gives a layout to a root that has none, or records the fields that `of` has named in spare bytes.

        It takes the program's word that these types wrote the data.
        """
        self._attempt.root_record_layout(_name_bytes(name), declare(of).json)

    def forget_layout(self, name: str) -> None:
        """Undoes `record_layout`. The data is not touched."""
        self._attempt.root_record_layout(_name_bytes(name), None)

    def set_root(self, name: str, to: Object | None) -> None:
        """Names an object, and stores its layout. A value that has no address is given one. None removes the root."""
        if to is None:
            self._attempt.root_set(_name_bytes(name), 0, None)
            return
        # A field may get another collection later, and the root must keep this one.
        is_in_field = isinstance(to, Collection) and to._hf_is_part
        if is_in_field or (isinstance(to, Object) and isinstance(to._hf_place, Copied)):
            to = self.new(to)
        self._attempt.root_set(_name_bytes(name), self._encoder.address(to), to._hf_type.json)

    @overload
    def new(self, of: ObjectT, *, near: Object | None = None) -> ObjectT: ...
    @overload
    def new(self, of: type[ObjectT], value: object = None, *, near: Object | None = None) -> ObjectT: ...
    @overload
    def new(self, of: Type, value: object = None, *, near: Object | None = None) -> Any: ...
    def new(self, of: Any, value: object = None, *, near: Object | None = None) -> Any:
        """Allocates an object: `new(Job(amount=3))`, `new(Job, {"amount": 3})`, or `new(Job)` for zeros.

        `near` asks for the same home as that object.
        """
        if isinstance(of, Object):
            value = of.value if isinstance(of, Cell) else of
            of = of._hf_type
        declared = declare(of)
        refuse_opaque(declared)
        data = b"" if value is None else self._encoder.encode(value, declared)
        addr = self.alloc(max(declared.size, 1), 0 if near is None else self._encoder.address(near))
        self.write(addr, data)
        return self.at(addr, declared)

    def new_span(self, of: Any, count: int, *, near: Object | None = None) -> Span[Any]:
        """Allocates `count` zeroed elements. A pointer to one such element can lead to them."""
        block = self.new(array_of(declare(of), count), near=near)
        return self._span_at(self._encoder.address(block), declare(of), count)

    @overload
    def create(self, of: type[CollectionT], size: int | None = None) -> CollectionT: ...
    @overload
    def create(self, of: Type, size: int | None = None) -> Any: ...
    def create(self, of: Any, size: int | None = None) -> Any:
        """Makes a collection, to be stored in a field or under a root.

        `size` is an `Array`'s length, the entries that a `Map` should be quickest for, a `ShardedQueue`'s shards,
        or a `Barrier`'s parties.
        """
        declared = declare(of)
        handle = create_handle(self._attempt, declared, None if size is None else operator.index(size))
        return view(Copied(self._attempt, handle), declared)

    def free(self, block: Object | int) -> None:
        """Frees an object's own block, or the block at an address, and nothing that it points to."""
        self._attempt.free(self._encoder.address(block) if isinstance(block, Object) else block)

    def add(self, owner: Struct | Cell[int], field: str, delta: int) -> None:
        """Adds, wrapping, to an integer of 64 bits without reading it, so that sections which only add never conflict.

        A cell's field is "value".
        """
        is_whole = isinstance(owner, Cell) and field == "value"
        counter = Field(0, owner._hf_type) if is_whole else field_of(owner, field)
        if counter.type.kind not in ("signed", "unsigned") or counter.type.size != 8 or counter.bits is not None:
            raise TypeError(f"{field} is no integer of 64 bits")
        self._attempt.add(self._encoder.address(owner) + counter.offset, delta)

    @overload
    def at(self, addr: int, of: type[ObjectT]) -> ObjectT: ...
    @overload
    def at(self, addr: int, of: Type) -> Any: ...
    def at(self, addr: int, of: Any) -> Any:
        """The object at an address. Nothing checks that it has this type."""
        self._attempt.check()
        return target(Stored(self._attempt, operator.index(addr)), declare(of))

    def span(self, first: Object, count: int) -> Span[Any]:
        """The `count` elements from `first` on, or those of a flexible array member. Nothing checks that they exist."""
        of = first._hf_type
        element = of.element if of.kind == "array" and of.count == 0 else of
        return self._span_at(self._encoder.address(first), element, count)

    def _span_at(self, addr: int, element: Type, count: int) -> Span[Any]:
        span: Span[Any] = view(Stored(self._attempt, addr), array_of(element, count))
        return span

    def alloc(self, size: int, near: int = 0) -> int:
        """Allocates zeroed bytes, and returns their address."""
        return self._attempt.alloc(size, near)

    def read(self, addr: int, size: int) -> bytes:
        return Stored(self._attempt, addr).read(operator.index(size))

    def write(self, addr: int, data: bytes | bytearray | memoryview) -> None:
        self._attempt.write(addr, memoryview(data).tobytes())
