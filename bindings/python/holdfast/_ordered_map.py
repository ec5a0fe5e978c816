"""The map of docs/guides/ordered-map.md. `Section.create` makes it."""

from __future__ import annotations

import sys
from collections.abc import Iterator

from ._collections import _ENTRIES_PER_STEP, K, Map, T


class OrderedMap(Map[K, T], shows="OrderedMap"):
    """A `Map` that keeps its keys in order, and gives them so. A key is a number, bytes or an array of numbers."""

    def range(
        self,
        low: K | None = None,
        high: K | None = None,
        *,
        limit: int | None = None,
        reverse: bool = False,
        include_low: bool = True,
        include_high: bool = False,
    ) -> list[tuple[K, T]]:
        """The first `limit` entries between the bounds: from the lowest up, or in `reverse` from the highest down."""
        low_bound = None if low is None else (self._encode_key(low), include_low)
        high_bound = None if high is None else (self._encode_key(high), include_high)
        entries = self._raw.map_range(low_bound, high_bound, reverse, sys.maxsize if limit is None else limit)
        return [(self._decode_key(key), self._decode(value)) for key, value in entries]

    def _scan_part(self, cursor: bytes | None, count: int) -> tuple[list[tuple[bytes, bytes]], bytes | None]:
        if count < 1:
            raise ValueError("a scan takes a count of at least 1")
        entries = self._raw.map_range(None if cursor is None else (cursor, False), None, False, count)
        return entries, entries[-1][0] if len(entries) == count else None

    def __reversed__(self) -> Iterator[K]:
        high = None
        while entries := self._raw.map_range(None, high, True, _ENTRIES_PER_STEP):
            yield from self._keys_still_there(entries)
            high = entries[-1][0], False
