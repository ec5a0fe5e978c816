"""One shared memory space across many machines, updated in failure-atomic sections.

`attach` gives a `Space`. `Space.run` runs a function as a section, whose writes appear all together or not at all.
docs/guides/python.md is the guide.
"""

from ._collections import Array, Claim, Map, Queue, ShardedQueue
from ._containers import Container
from ._declare import Ptr, Spare, f32, f64, i8, i16, i32, i64, i128, u8, u16, u32, u64, u128
from ._errors import (
    Conflict,
    Denied,
    Error,
    Expired,
    Fenced,
    Forgotten,
    Invalid,
    Lapsed,
    NoSpace,
    OutsideTry,
    Unavailable,
    Unknown,
)
from ._layout import Field, Type
from ._objects import Cell, Opaque, Span, Struct, address, copy, record, type_of
from ._ordered_map import OrderedMap
from ._place import Object
from ._queue_calls import QueueCalls
from ._section import Section
from ._space import Snapshot, Space, Stats, attach
from ._sync import Barrier, Lock, Member, Token

__all__ = [
    "Array", "Barrier", "Cell", "Claim", "Conflict", "Container", "Denied", "Error", "Expired", "Fenced", "Field",
    "Forgotten", "Invalid", "Lapsed", "Lock", "Map", "Member", "NoSpace", "Object", "Opaque", "OrderedMap",
    "OutsideTry", "Ptr", "Queue", "QueueCalls", "Section", "ShardedQueue", "Snapshot", "Space", "Span", "Spare",
    "Stats", "Struct", "Token", "Type", "Unavailable", "Unknown", "address", "attach", "copy", "f32", "f64", "i8",
    "i16", "i32", "i64", "i128", "record", "type_of", "u8", "u16", "u32", "u64", "u128",
]  # fmt: skip
