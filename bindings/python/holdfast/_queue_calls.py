"""A queue's single operations as calls: docs/guides/queue-calls.md."""

import time
from collections.abc import Callable
from typing import Generic, TypeVar, cast

from . import _native
from ._collections import Claim, Queue
from ._encode import Encoder
from ._errors import Invalid
from ._place import Copied
from ._section import Section
from ._space import Space, _is_in_body
from ._values import decode

T = TypeVar("T")
R = TypeVar("R")

_PRIORITY_SIZE = 8


class QueueCalls(Generic[T]):
    """Pushes, pops and claims that need no section. Make it in a section, and keep it for good. Threads can share it.

    Each takes effect exactly once, and never raises `Unknown`. One that a signal interrupts may still take effect.
    """

    def __init__(self, space: Space, queue: Queue[T]) -> None:
        if not isinstance(queue, Queue):
            raise TypeError(f"{queue!r} is no queue")
        self._element = queue._hf_type.element
        if self._element.has_addresses:
            raise TypeError("a pointer is good only within a section; queue an id instead, or pop in a section")
        self._space = space
        self._handle = queue._hf_bytes()
        self._raw = _native.QueueCalls(space._native, self._handle, self._element.size)

    def push(self, priority: int, value: T) -> None:
        _refuse_in_body()
        self._raw.push(priority, Encoder(None).encode(value, self._element))

    def pop(self, wait: float = 0) -> tuple[int, T] | None:
        """Takes out a priority and its value. None if the queue stays empty for `wait` seconds."""
        entry = self._take(self._raw.pop, wait)
        return None if entry is None else (entry[0], self._decode(entry[1]))

    def claim(self, wait: float = 0, time_limit: float | None = None) -> Claim[T] | None:
        """As `Queue.claim`. Complete it in a section, as any other."""
        claimed = self._take(lambda: self._raw.claim(time_limit), wait)
        if claimed is None:
            return None
        (priority, value), ticket = claimed
        return Claim(priority, self._decode(value), ticket)

    def _take(self, take: Callable[[], R | None], wait: float) -> R | None:
        """It sleeps in a section, which a signal can interrupt with no effect."""
        _refuse_in_body()
        end = time.monotonic() + wait
        while (taken := take()) is None and not time.monotonic() >= end and self._space.run(self._await_any, end):
            pass
        return taken

    def _await_any(self, section: Section, end: float) -> bool:
        queue = _native.Collection(section._attempt, self._handle, _PRIORITY_SIZE, self._element.size)
        return queue.queue_await_any(max(end - time.monotonic(), 0))

    def _decode(self, data: bytes) -> T:
        return cast(T, decode(Copied(None, data), self._element))


def _refuse_in_body() -> None:
    if _is_in_body():
        raise Invalid("a call within a section would commit at each of its tries; use the queue itself instead")
