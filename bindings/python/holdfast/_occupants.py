"""Which structs and spans in the space have been replaced since a variable was given them.

Such a variable means the place, so `a[i], a[j] = a[j], a[i]` would store one struct twice and lose the other.
"""

import threading
from weakref import WeakValueDictionary

from ._layout import Type
from ._native import Try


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
    """A new value lies there, and if it is an array, in each of its elements."""
    known, places = _thread.by_place, [(attempt, addr, of.size, of.nesting)]
    if of.kind == "array" and of.size:
        elements = range(addr, addr + of.size, of.element.size)
        starts = elements if len(elements) < len(known) else [start for _, start, *_ in known if start in elements]
        places += [(attempt, start, of.element.size, of.element.nesting) for start in starts]
    for place in places:
        if occupant := known.pop(place, None):
            occupant.is_replaced = True
