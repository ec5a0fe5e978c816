"""Which structs and spans in the space have been replaced since a variable was given them.

Such a variable means the place, so `a[i], a[j] = a[j], a[i]` would store one struct twice and lose the other.
An object counts as replaced where an element or a slice of a list would have kept its old contents.
"""

from __future__ import annotations

import threading
from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple
from weakref import WeakSet, WeakValueDictionary

from ._native import Try


class Extent(NamedTuple):
    """Where an object lies."""

    start: int
    end: int
    #: `Type.nesting`, which tells a struct from its only field.
    nesting: int
    #: For a slice, a number of its own, after those of the slices that it was cut from.
    cuts: tuple[int, ...] = ()

    def contains(self, other: Extent) -> bool:
        """Whether a store to a field or an element of `other` changes this object, and so does not replace it."""
        is_source = self.nesting == other.nesting and other.cuts[: len(self.cuts)] == self.cuts
        is_outer = is_source or self.nesting > other.nesting
        return is_outer and self.start <= other.start and other.end <= self.end


@dataclass(eq=False)
class Occupant:
    """What lies at one place, until another value is stored there. The objects that show it keep it alive."""

    #: It keeps them in the index.
    neighbours: Neighbours | None = None
    is_replaced: bool = False
    #: Its latest `holdfast.record`. Storing that back changes it, and does not replace it.
    record: object = None


Neighbours = WeakValueDictionary[Extent, Occupant]


class _Index(threading.local):
    """Groups the live occupants by size and start, so that a store looks only at those near it."""

    def __init__(self) -> None:
        #: By try, scale and `start >> scale`. An occupant has fewer than `1 << scale` bytes.
        self.groups = WeakValueDictionary[tuple[Try, int, int], Neighbours]()
        self.scales: set[int] = set()
        self.slices = WeakSet[Occupant]()


_index = _Index()


def occupant_at(attempt: Try, extent: Extent) -> Occupant:
    scale = (extent.end - extent.start).bit_length() | 3
    _index.scales.add(scale)
    neighbours = _index.groups.setdefault((attempt, scale, extent.start >> scale), WeakValueDictionary())
    occupant = neighbours.setdefault(extent, Occupant(neighbours))
    if extent.cuts:
        _index.slices.add(occupant)
    return occupant


def is_any_slice_live() -> bool:
    """If not, storing a number replaces nothing."""
    return bool(_index.slices)


def note_replaced(attempt: Try, owner: Extent, start: int, end: int, value: object) -> None:
    """`value` now lies from `start` to `end`, which is a field or some elements of `owner`."""
    for neighbours in _groups_near(attempt, start, end):
        for extent, occupant in list(neighbours.items()):
            if max(start, extent.start) >= min(end, extent.end) or extent.contains(owner):
                continue
            if value is None or occupant.record is not value:
                occupant.is_replaced = True
                del neighbours[extent]


def _groups_near(attempt: Try, start: int, end: int) -> Iterator[Neighbours]:
    groups = _index.groups
    near = {scale: range((start >> scale) - 1, (end >> scale) + 1) for scale in _index.scales}
    if len(groups) < sum(map(len, near.values())):
        keys = [key for key in groups if key[0] is attempt and key[2] in near[key[1]]]
    else:
        keys = [(attempt, scale, nth) for scale, nths in near.items() for nth in nths]
    return filter(None, map(groups.get, keys))
