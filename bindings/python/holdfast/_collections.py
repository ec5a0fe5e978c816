"""The collections of docs/guides/collections.md. `Section.create` makes them."""

from __future__ import annotations

from collections.abc import Iterable, Iterator, Mapping, MutableMapping
from dataclasses import dataclass
from itertools import chain, islice
from typing import Any, Generic, TypeVar, cast

import numpy as np
from numpy.typing import NDArray

from . import _native
from ._cached import cached_property
from ._encode import Encoder, plain_array
from ._errors import Error, Invalid
from ._layout import Type
from ._objects import Elements
from ._occupants import Extent
from ._patch import Patch
from ._place import Copied, Object, Place, Stored
from ._values import decode

K = TypeVar("K")
T = TypeVar("T")

_ENTRIES_PER_STEP = 4096
# Entries that can no longer be refused, in little memory: as records, or each with the bits that it keeps.
_Step = NDArray[Any] | list[tuple[bytes, bytes, int]]


def _key_size(of: Type) -> int | None:
    return None if of.key is None or of.key.kind == "text" else of.key.size


def _is_plain_bytes(of: Type) -> bool:
    """Whether a value in its dtype covers every byte, so that encoding it would change nothing."""
    return not (of.has_addresses or of.has_padding or of.hides_fields)


def _pair(entry: Any) -> tuple[Any, Any]:
    """A key and a value: by name if the entry calls both so, and else in this order."""
    if type(entry) is tuple:
        key, value = entry
        return key, value
    names = getattr(getattr(entry, "dtype", None), "names", None) or getattr(entry, "_fields", ())
    if hasattr(entry, "keys"):
        names = tuple(entry.keys())
        entry = [entry[name] for name in names]
    first, second = entry
    return (second, first) if names == ("value", "key") else (first, second)


def _queue_records(data: bytes, value_dtype: np.dtype[Any]) -> NDArray[Any]:
    return np.frombuffer(bytearray(data), [("priority", "<u8"), ("value", value_dtype)])


def _number_of(key: Type) -> Type:
    """The type of the numbers that an ordered map's key is made of."""
    if key.kind == "array":
        return _number_of(key.element)
    if key.kind not in ("signed", "unsigned", "float", "char", "bool"):
        raise TypeError(f"an ordered map's key is a number, Annotated[bytes, LENGTH] or an array of numbers, not {key}")
    return key


def create_handle(attempt: _native.Try, of: Type, size: int | None) -> bytes:
    """See `Section.create`."""
    match of.name, size:
        case "Array", int(length):
            return _native.Collection.array_create(attempt, of.element.size, length)
        case "Map", expected:
            return _native.Collection.map_create(attempt, _key_size(of), of.element.size, expected or 0)
        case "OrderedMap", None:
            key = cast(Type, of.key)
            number = _number_of(key)
            return _native.Collection.ordered_map_create(attempt, key.size, of.element.size, number.kind, number.size)
        case "Queue", None:
            return _native.Collection.queue_create(attempt, of.element.size, 1)
        case "ShardedQueue", int(shards):
            return _native.Collection.queue_create(attempt, of.element.size, shards)
        case "Lock", None:
            return _native.Synchronizer.lock_create(attempt)
        case "Barrier", int(parties):
            return _native.Synchronizer.barrier_create(attempt, parties)
    raise TypeError(
        "`create` makes an Array of some length, a Map, an OrderedMap, a Queue, a ShardedQueue of some shards, "
        "a Lock, or a Barrier of some parties"
    )


class Collection(Object):
    """A handle. Storing it in a field gives the collection a second name, and copies no entries.

    It means the same collection for its whole life, even if the place that it was read from gets another.
    """

    #: Whether it was read from a field or an element, and not reached by a root or a pointer.
    _hf_is_part = False

    def _hf_bind(self, place: Place, of: Type) -> None:
        super()._hf_bind(place, of)
        self._handle = place.read(of.size)

    def _hf_bytes(self) -> bytes:
        if isinstance(self._hf_place, Stored):
            self._attempt.check()
        return self._handle

    def _hf_identity(self) -> object:
        return super()._hf_identity(), self._handle

    @property
    def _attempt(self) -> _native.Try:
        if self._hf_place.attempt is None:
            raise Invalid(f"this {self._hf_type} was never created")
        return self._hf_place.attempt

    @cached_property
    def _raw(self) -> _native.Collection:
        of = self._hf_type
        return _native.Collection(self._attempt, self._handle, _key_size(of), of.element.size)

    def _encode(self, value: object) -> bytes:
        return Encoder(self._attempt).encode(value, self._hf_type.element)

    def _decode(self, data: bytes) -> Any:
        return decode(Copied(self._attempt, data), self._hf_type.element)


class Array(Collection, Elements[T], shows="Array"):
    """A fixed number of elements. A large array is striped over the homes."""

    def _locate(self) -> tuple[Place, int]:
        first, count = self._raw.array_locate()
        return Stored(self._attempt, first), count

    @cached_property
    def _count(self) -> int:
        return len(self)

    def _hf_extent(self, first: Stored) -> Extent:
        element = self._hf_type.element
        return Extent(first.addr, first.addr + self._count * element.size, element.nesting + 1)

    def destroy(self) -> None:
        """Frees the elements, and nothing that they point to."""
        self._raw.array_destroy()


class Map(Collection, MutableMapping[K, T], shows="Map"):
    """A hash map. Its keys and values come out as copies. `len` reads all of it."""

    @property
    def _key_type(self) -> Type:
        return cast(Type, self._hf_type.key)

    def _encode_key(self, key: K) -> bytes:
        return Encoder(self._attempt).encode(key, self._key_type)

    def _decode_key(self, data: bytes) -> Any:
        if self._key_type.kind == "text":
            return data.decode(errors="surrogateescape")
        return decode(Copied(self._attempt, data), self._key_type)

    def __getitem__(self, key: K) -> T:
        data = self._raw.map_get(self._encode_key(key))
        if data is None:
            raise KeyError(key)
        return cast(T, self._decode(data))

    def __setitem__(self, key: K, value: T) -> None:
        self._raw.map_insert(*self._complete([self._patches(key, value)])[0])

    def update(self, entries: Any = (), /, **named: T) -> None:
        """As `dict.update`, and the inserts share their round trips. It also takes records as `numpy` gives them.

        If any entry does not fit, none is stored.
        """
        records = np.empty(0)
        if isinstance(entries, np.ndarray):
            entries = plain_array(entries)
            if entries.dtype.names:
                entries = entries.reshape(-1)
            if self._takes_whole(entries.dtype):
                records, entries = entries, ()
        elif isinstance(entries, Map):
            entries = entries.entries()
        elif hasattr(entries, "keys"):
            entries = dict(entries).items()
        patches = (self._patches(*_pair(entry)) for entry in chain(entries, named.items()))
        starts = range(0, len(records), _ENTRIES_PER_STEP)
        steps: list[_Step] = [self._checked_records(records[start : start + _ENTRIES_PER_STEP]) for start in starts]
        while part := list(islice(patches, _ENTRIES_PER_STEP)):
            steps.append(self._checked(part))
        for step in steps:
            if isinstance(step, np.ndarray):
                self._raw.map_insert_records(step.tobytes())
            else:
                self._raw.map_insert_many(self._complete([(Patch(key), Patch(data, kept)) for key, data, kept in step]))

    def _checked(self, entries: list[tuple[Patch, Patch]]) -> _Step:
        complete = self._complete(entries)
        if self._key_type.kind != "text" and not any(value.kept for _, value in entries):
            return np.frombuffer(b"".join(chain.from_iterable(complete)), np.uint8)
        return [(key, data, value.kept) for (key, data), (_, value) in zip(complete, entries, strict=True)]

    def _checked_records(self, records: NDArray[Any]) -> _Step:
        """The same for records in the map's own dtype, all at once."""
        key_size, element = self._key_type.size, self._hf_type.element
        if _is_plain_bytes(element):
            return records
        rows = np.frombuffer(bytearray(records.tobytes()), np.uint8).reshape(len(records), -1)
        keys, values = rows[:, :key_size], rows[:, key_size:]
        patch = Encoder(self._attempt, is_keyed=True).rows(values.tobytes(), element, len(rows))
        olds = self._raw.map_get_many(np.frombuffer(keys.tobytes(), f"V{key_size}").tolist())
        blank = bytes(element.size)
        old = None if patch.is_partial and None in olds else b"".join([each or blank for each in olds])
        values[:] = np.frombuffer(patch.over(old), np.uint8).reshape(values.shape)
        return rows

    def _patches(self, key: K, value: T) -> tuple[Patch, Patch]:
        key_patch = Encoder(self._attempt).patch(key, self._key_type)
        return key_patch, Encoder(self._attempt, is_keyed=True).patch(value, self._hf_type.element)

    def _complete(self, entries: list[tuple[Patch, Patch]]) -> list[tuple[bytes, bytes]]:
        """Lays each value over the one that its key has by then."""
        keys = [key.data if key.quoted else key.over(None) for key, _ in entries]
        needed = [data for data, (key, value) in zip(keys, entries, strict=True) if key.quoted or value.needs_old]
        present = dict(zip(needed, self._raw.map_get_many(needed), strict=True)) if needed else {}
        complete = []
        for data, (key, value) in zip(keys, entries, strict=True):
            old = present.get(data)
            new = value.over(old)
            complete.append((key.over(None if old is None else data), new))
            if data in present:
                present[data] = new
        return complete

    def _takes_whole(self, dtype: np.dtype[Any]) -> bool:
        """Whether such records need not be encoded one by one."""
        return self._key_type.kind != "text" and dtype == self._record_dtype and _is_plain_bytes(self._key_type)

    @property
    def _record_dtype(self) -> np.dtype[np.void]:
        return np.dtype([("key", self._key_type.dtype), ("value", self._hf_type.element.dtype)])

    def __delitem__(self, key: K) -> None:
        if not self._raw.map_remove(self._encode_key(key)):
            raise KeyError(key)

    def _scan_part(self, cursor: bytes | None, count: int) -> tuple[list[tuple[bytes, bytes]], bytes | None]:
        return self._raw.map_scan(cursor, count)

    def _scan_all(self) -> Iterator[tuple[bytes, bytes]]:
        entries, cursor = self._scan_part(None, 1)
        yield from entries
        while cursor is not None:
            entries, cursor = self._scan_part(cursor, _ENTRIES_PER_STEP)
            yield from entries

    def __iter__(self) -> Iterator[K]:
        return self._keys_still_there(self._scan_all())

    def _keys_still_there(self, entries: Iterable[tuple[bytes, bytes]]) -> Iterator[K]:
        for key, _ in entries:
            # The scan reads ahead, and the loop's body may have removed the key since.
            if self._raw.map_get(key) is not None:
                yield self._decode_key(key)

    def __len__(self) -> int:
        return sum(1 for _ in self._scan_all())

    def __bool__(self) -> bool:
        return any(self._scan_all())

    def __eq__(self, other: object) -> bool:
        if not isinstance(other, Mapping):
            return NotImplemented
        entries = list(other.items())
        try:
            theirs = {self._encode_key(key): value for key, value in entries}
        except (TypeError, ValueError, OverflowError) as error:
            # As a struct refuses to be compared with a tuple.
            would_mislead = self._key_type.kind == "struct" and any(isinstance(key, tuple) for key, _ in entries)
            if isinstance(error, Error) or (isinstance(error, TypeError) and would_mislead):
                raise
            return False
        return len(theirs) == len(entries) and {key: self._decode(value) for key, value in self._scan_all()} == theirs

    def clear(self) -> None:
        for key in self:
            del self[key]

    def entries(self) -> list[tuple[K, T]]:
        """Every entry, in no particular order."""
        return [(self._decode_key(key), self._decode(value)) for key, value in self._scan_all()]

    def scan(self, count: int, cursor: bytes | None = None) -> tuple[list[tuple[K, T]], bytes | None]:
        """About `count` entries, and the cursor for the next, which is None at the end. It outlives the try."""
        entries, cursor = self._scan_part(cursor, count)
        return [(self._decode_key(key), self._decode(value)) for key, value in entries], cursor

    def numpy(self) -> NDArray[np.void]:
        """Every entry, as records with the fields `key` and `value`."""
        value_dtype = self._hf_type.element.dtype
        if self._key_type.kind != "text":
            return np.frombuffer(bytearray(self._raw.map_walk()), self._record_dtype)
        entries = dict(self._scan_all())
        records = np.zeros(len(entries), [("key", object), ("value", value_dtype)])
        records["key"] = np.array([self._decode_key(key) for key in entries], object)
        records["value"] = np.frombuffer(b"".join(entries.values()), value_dtype)
        return records

    def destroy(self) -> None:
        """Frees the map, and nothing that its entries point to."""
        self._raw.map_destroy()


@dataclass(frozen=True)
class Claim(Generic[T]):
    """A job that a worker has taken from a queue. It outlives its section, though a pointer in `value` does not."""

    priority: int
    value: T
    ticket: bytes


class Queue(Collection, Generic[T], shows="Queue"):
    """A priority queue. The lowest priority leaves first, and equal ones in their order of arrival."""

    def _entry(self, entry: tuple[int, bytes] | None) -> tuple[int, T] | None:
        return None if entry is None else (entry[0], self._decode(entry[1]))

    def __bool__(self) -> bool:
        return self._raw.queue_peek() is not None

    def push(self, priority: int, value: T) -> None:
        self._raw.queue_push(priority, self._encode(value))

    def pop(self, wait: float = 0) -> tuple[int, T] | None:
        """Takes out a priority and its value. None if the queue stays empty for `wait` seconds."""
        return self._entry(self._raw.queue_pop(wait))

    def pop_many(self, count: int, wait: float = 0) -> list[tuple[int, T]]:
        """Takes out `count` entries, or all if there are fewer. It waits as `pop` does."""
        return self._entries(self._raw.queue_pop_many(count, wait))

    def claim(self, wait: float = 0, time_limit: float | None = None) -> Claim[T] | None:
        """Takes an entry out as `pop` does.

        It returns to the queue if this program is fenced, or after `time_limit` seconds, unless the claim has ended.
        """
        claimed = self._raw.queue_claim(wait, time_limit)
        if claimed is None:
            return None
        (priority, value), ticket = claimed
        return Claim(priority, self._decode(value), ticket)

    def complete(self, claim: Claim[T]) -> T:
        """Ends the claim for good, and gives its value again. If it has ended already, the try fails as `Lapsed`."""
        return cast(T, self._decode(self._raw.queue_complete(claim.ticket)))

    def release(self, claim: Claim[T]) -> None:
        """Ends the claim, and puts its entry back. It is refused as `complete` is."""
        self._raw.queue_release(claim.ticket)

    def validate(self, claim: Claim[T]) -> None:
        """Is refused likewise, and otherwise leaves the claim as it is."""
        self._raw.queue_validate(claim.ticket)

    def claimed(self) -> list[tuple[int, T]]:
        """The entries that are under a claim, in no particular order."""
        return self._entries(self._raw.queue_claimed())

    def approximate_len(self) -> int:
        """About how many entries it has, from a sample. It conflicts with no push or pop, so it is only a hint."""
        return self._raw.queue_approximate_len()

    def peek(self) -> tuple[int, T] | None:
        return self._entry(self._raw.queue_peek())

    def remove(self, priority: int, value: T) -> bool:
        """Takes out one entry with this priority and this value, and says whether there was one."""
        return self._raw.queue_remove(priority, self._comparable(value))

    def reprioritize(self, priority: int, value: T, new_priority: int) -> bool:
        """Gives such an entry a new priority, and says whether there was one."""
        return self._raw.queue_reprioritize(priority, self._comparable(value), new_priority)

    def _comparable(self, value: T) -> bytes:
        if self._hf_type.element.has_padding:
            raise TypeError("values are compared as bytes: leave no padding, or queue a pointer or an id")
        return self._encode(value)

    def entries(self) -> list[tuple[int, T]]:
        """Every entry, shard by shard in the order of leaving."""
        return self._entries(self._raw.queue_walk())

    def _entries(self, data: bytes) -> list[tuple[int, T]]:
        records = _queue_records(data, np.dtype(f"V{self._hf_type.element.size}"))
        return [(priority, self._decode(value)) for priority, value in records.tolist()]

    def numpy(self) -> NDArray[np.void]:
        """The same, as records with the fields `priority` and `value`."""
        return _queue_records(self._raw.queue_walk(), self._hf_type.element.dtype)

    def destroy(self) -> None:
        """Frees the queue, and nothing that its entries point to."""
        self._raw.queue_destroy()


class ShardedQueue(Queue[T], shows="ShardedQueue"):
    """A queue for many sections at once. `pop` gives one of the most urgent entries."""
