"""Types as a root stores them (crates/holdfast/layouts.md), and as NumPy sees them.

The library checks, compares and spells layouts. This module only turns their JSON into objects and back.
"""

from __future__ import annotations

import json
import operator
import platform
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import lru_cache, reduce
from typing import Any

import numpy as np

from . import _native
from ._cached import cached_property
from ._patch import repeat_mask

_NUMPY_LETTERS = {"signed": "i", "unsigned": "u", "float": "f", "bool": "b", "char": "S", "pointer": "u"}
# For each kind that has a `Type.item`, what the JSON calls it.
_ITEM_KEYS = {"pointer": "to", "array": "of", "collection": "value"}
_MARKS = ("arguments", "lambdas", "enumerators", "alignments")
_IS_CHAR_SIGNED = platform.machine() == "x86_64"
_LONG_DOUBLE_BYTES = 10 if platform.machine() == "x86_64" else 16


@dataclass(frozen=True)
class Field:
    """One field of a struct."""

    offset: int
    type: Type
    #: A bit-field's bits, counted from the byte at `offset`.
    bits: range | None = None
    #: C++17 shows no names. Such fields are called f0, f1 and so on.
    is_named: bool = True

    @property
    def size(self) -> int:
        """How many bytes it touches."""
        return self.type.size if self.bits is None else (self.bits.stop + 7) // 8

    @property
    def used_bits(self) -> int:
        """Which bits of those bytes are its own."""
        return self.type.used_bits if self.bits is None else (1 << self.bits.stop) - (1 << self.bits.start)


@dataclass(eq=False, repr=False)
class Type:
    """One type of a layout. `str` spells it as Rust would."""

    kind: str
    size: int
    name: str = ""
    tag: int | None = None
    #: What a pointer leads to, an array's elements, or a collection's values.
    item: Type | None = None
    #: The length of an array that lies in place.
    count: int = 0
    key: Type | None = None
    fields: dict[str, Field] = field(default_factory=dict)
    #: What an opaque type contains or leads to.
    holds: list[Type] = field(default_factory=list)
    #: A layout gives it only where it is over 8.
    align: int = 1
    #: What else C++ shows of it, which only the library reads.
    marks: dict[str, str] = field(default_factory=dict)
    #: The class of a struct that Python declared.
    declared_by: type[Any] | None = None

    def __repr__(self) -> str:
        return _native.spell(self.json)

    def find(self, name: str) -> Type:
        """The struct of this name, among the types that this one leads to."""
        found = [each for each in self._reachable() if each.kind == "struct" and each.name == name]
        if not found:
            raise KeyError(f"{self} leads to no struct named {name}")
        if any(difference(each, found[0]) for each in found):
            raise KeyError(f"{self} leads to several structs named {name}; go by `fields` and `item`")
        return found[0]

    @property
    def element(self) -> Type:
        """`item`, for a type that is known to have one."""
        if self.item is None:
            raise TypeError(f"{self} has no elements")
        return self.item

    @cached_property
    def kinds(self) -> frozenset[str]:
        """The kinds of all that lies within its own bytes."""
        kinds = {self.kind}
        if self.kind == "array":
            kinds |= self.element.kinds
        for each in self.fields.values():
            kinds |= each.type.kinds
        return frozenset(kinds)

    @cached_property
    def used_bits(self) -> int:
        """A mask of its bytes, read as one little-endian number, that leaves out the padding."""
        return self._mask(lambda part: part.used_bits)

    @cached_property
    def recorded_bits(self) -> int:
        """Those that its `dtype` has."""
        return self._mask(lambda part: 0 if part.bits else part.type.recorded_bits)

    @cached_property
    def address_bits(self) -> int:
        """Those of its handles and typed pointers."""
        return self._mask(lambda part: part.type.address_bits) if self.item or self.fields else 0

    def _mask(self, of_part: Callable[[Field], int]) -> int:
        if self.kind == "struct":
            return reduce(operator.or_, (of_part(each) << 8 * each.offset for each in self.fields.values()), 0)
        if self.kind == "array":
            return repeat_mask(of_part(Field(0, self.element)), self.element.size, self.count)
        size = _LONG_DOUBLE_BYTES if (self.kind, self.name) == ("float", "long double") else self.size
        return (1 << 8 * size) - 1

    @cached_property
    def nesting(self) -> int:
        """How many levels of fields and elements it has. That tells it from a part of the same size."""
        parts = [self.element] if self.kind == "array" else [each.type for each in self.fields.values()]
        return max((part.nesting + 1 for part in parts), default=0)

    @cached_property
    def alignment(self) -> int:
        """What C gives it, unless it is packed."""
        if self.kind == "struct":
            return max([self.align, *(each.type.alignment for each in self.fields.values())])
        if self.kind == "array":
            return self.element.alignment
        return 8 if self.kind in ("collection", "opaque") else self.size

    @cached_property
    def hides_fields(self) -> bool:
        """Whether its `dtype` lacks something: a bit-field, or what lies in a gap that alignment does not explain."""
        if self.kind != "struct":
            return self.kind == "array" and self.element.hides_fields
        # A layout shows `alignas` only if it is over 8, and then as its struct's `align`.
        end, declared = 0, max(self.align, min(8, self.size & -self.size))
        for each in sorted(self.fields.values(), key=lambda each: each.offset):
            alignment = min(max(each.type.alignment, declared), each.offset & -each.offset or 1)
            if each.bits or each.type.hides_fields or each.offset - end >= alignment:
                return True
            end = max(end, each.offset + each.size)
        return self.size - max(end, 1) >= max(self.alignment, declared)

    @property
    def is_signed(self) -> bool:
        return self.kind == "signed" or (self.kind == "char" and _IS_CHAR_SIGNED)

    @property
    def is_ambiguous(self) -> bool:
        """Release 0.2.0 described a `long double` and a `__float128` alike, though on x86 their formats differ."""
        return self.size == 16 != _LONG_DOUBLE_BYTES and self.kind == "float" and not self.name

    def refuse_ambiguous(self) -> None:
        if self.is_ambiguous:
            raise TypeError(
                "release 0.2.0 did not record whether this is a long double or a __float128; "
                "call record_layout for its root from the C++ program"
            )

    @property
    def has_padding(self) -> bool:
        return self.used_bits.bit_count() < 8 * self.size

    @property
    def has_addresses(self) -> bool:
        return not self.kinds.isdisjoint(("pointer", "collection", "opaque"))

    @property
    def is_chars(self) -> bool:
        return self.kind == "array" and self.count > 0 and self.element.kind == "char"

    @cached_property
    def dtype(self) -> np.dtype[Any]:
        """Pointers are addresses, what NumPy has no type for is raw bytes, and bit-fields are left out."""
        if self.kind == "struct":
            whole = {name: each for name, each in self.fields.items() if each.bits is None}
            formats = [each.type.dtype for each in whole.values()]
            offsets = [each.offset for each in whole.values()]
            return np.dtype({"names": list(whole), "formats": formats, "offsets": offsets, "itemsize": self.size})
        if self.is_chars:
            return np.dtype(f"S{self.count}")
        if self.kind == "array":
            return np.dtype((self.element.dtype.base, (self.count, *self.element.dtype.shape)))
        if (self.kind == "float" and not self.is_ambiguous) or (self.kind in _NUMPY_LETTERS and self.size <= 8):
            return np.dtype(f"<{_NUMPY_LETTERS[self.kind]}{self.size}")
        return np.dtype(f"V{self.size}")

    @cached_property
    def json(self) -> bytes:
        """The layout of a root that points to this type."""
        indices = {each: index for index, each in enumerate(self._reachable())}
        document = {"version": 1, "types": [_entry(each, indices) for each in indices]}
        return json.dumps(document, separators=(",", ":"), ensure_ascii=False).encode()

    def _reachable(self) -> list[Type]:
        found = [self]
        for each in found:
            for part in [each.key, each.item, *each.holds, *(member.type for member in each.fields.values())]:
                if part is not None and part not in found:
                    found.append(part)
        return found


def _entry(of: Type, indices: dict[Type, int]) -> dict[str, object]:
    entry: dict[str, object] = {"kind": of.kind, "size": of.size, **of.marks}
    if of.name:
        entry["name"] = of.name
    if of.tag is not None:
        entry["tag"] = of.tag
    if of.align > 1:
        entry["align"] = of.align
    if of.key is not None:
        entry["key"] = indices[of.key]
    if of.item is not None:
        entry[_ITEM_KEYS[of.kind]] = indices[of.item]
    if of.kind == "array":
        entry["count"] = of.count
    if of.kind == "struct":
        entry["fields"] = [_field_entry(name, each, indices) for name, each in of.fields.items()]
    if of.kind == "opaque":
        entry["holds"] = [indices[each] for each in of.holds]
    return entry


def _field_entry(name: str, of: Field, indices: dict[Type, int]) -> dict[str, object]:
    entry: dict[str, object] = {"offset": of.offset, "type": indices[of.type]}
    if of.is_named:
        entry["name"] = name
    if of.bits is not None:
        entry["bits"] = {"first": of.bits.start, "count": len(of.bits)}
    return entry


@lru_cache(maxsize=256)
def parse(layout: bytes) -> Type:
    """The type that a root with this layout points to."""
    entries = json.loads(_native.checked_layout(layout))["types"]
    types = [Type(entry["kind"], entry["size"], entry.get("name", ""), entry.get("tag")) for entry in entries]
    by_index = dict(enumerate(types))
    for each, entry in zip(types, entries, strict=True):
        each.item = by_index.get(entry.get(_ITEM_KEYS.get(each.kind)))
        each.key = by_index.get(entry.get("key"))
        each.count = entry.get("count", 0)
        each.align = entry.get("align", 1)
        each.marks = {key: entry[key] for key in _MARKS if key in entry}
        each.holds = [types[index] for index in entry.get("holds", [])]
        names = {member.get("name") for member in entry.get("fields", [])}
        for nth, member in enumerate(entry.get("fields", [])):
            bits = member.get("bits")
            each.fields[member.get("name", f"f{nth}_" if f"f{nth}" in names else f"f{nth}")] = Field(
                member["offset"],
                types[member["type"]],
                bits=bits and range(bits["first"], bits["first"] + bits["count"]),
                is_named="name" in member,
            )
    return types[0]


@lru_cache(maxsize=4096)
def difference(ours: Type, stored: Type) -> str | None:
    """How two types differ, by the rules for roots. None if they agree."""
    return None if ours is stored else _native.layout_difference(ours.json, stored.json)
