"""Which structs and spans in the space have been replaced since a variable was given them.

Such a variable means the place, so `a[i], a[j] = a[j], a[i]` would store one struct twice and lose the other.
"""

import threading
from weakref import WeakValueDictionary

from ._layout import Type
from ._native import Try

# Searching more live objects at each store would make a loop over them quadratic.
_MOST_SEARCHED = 100


class Occupant:
    """What lies at one place, until another value is stored over all of it. The objects that show it keep it alive."""

    is_replaced = False


class _Occupants(threading.local):
    def __init__(self) -> None:
        self.by_place = WeakValueDictionary[tuple[Try, int, int, int], Occupant]()


_thread = _Occupants()


def occupant_at(attempt: Try, addr: int, of: Type) -> Occupant:
    return _thread.by_place.setdefault((attempt, addr, of.size, of.nesting), Occupant())


def note_replaced(attempt: Try, addr: int, of: Type) -> None:
    """A new value lies there, and if it is an array, in its elements and the slices that overlap it."""
    known, end = _thread.by_place, addr + of.size
    places = [(attempt, addr, of.size, of.nesting)]
    if of.kind == "array" and len(known) <= max(of.count, _MOST_SEARCHED):
        for place in known:
            owner, start, size, nesting = place
            encloses = start <= addr and end <= start + size and nesting >= of.nesting
            if owner is attempt and start < end and addr < start + size and not encloses:
                places.append(place)
    elif of.kind == "array" and of.size:
        places += [(attempt, at, of.element.size, of.element.nesting) for at in range(addr, end, of.element.size)]
    for place in places:
        if occupant := known.pop(place, None):
            occupant.is_replaced = True
