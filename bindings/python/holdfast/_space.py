"""Attaching to a cluster, and running sections."""

import os
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from types import AsyncGeneratorType, CoroutineType, GeneratorType
from typing import Concatenate, ParamSpec, Self, TypeVar

from . import _native
from ._errors import Invalid
from ._section import Section

P = ParamSpec("P")
R = TypeVar("R")


class _ThreadState(threading.local):
    is_writing = False


_thread = _ThreadState()


class Space:
    """A process's membership of a cluster. Its threads can share it. A forked child attaches anew."""

    def __init__(self, native: _native.Space) -> None:
        self._native = native

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Detaches, once the sections that are under way have ended."""
        self._native.close()

    @property
    def timeout(self) -> float:
        """The longest that any one step of a section waits, in seconds: 10 at first."""
        return self._native.timeout()

    @timeout.setter
    def timeout(self, seconds: float) -> None:
        self._native.set_timeout(seconds)

    def run(self, body: Callable[Concatenate[Section, P], R], /, *args: P.args, **kwargs: P.kwargs) -> R:
        """Calls `body(section, ...)` and commits, retrying after conflicts, so that a return means exactly once.

        If the body raises, its writes are dropped. The exception comes out only if what the body read was current;
        otherwise the body runs again.
        """
        if _thread.is_writing:
            raise Invalid("a section within another would commit at each of its tries; pass the section on instead")
        try:
            _thread.is_writing = True
            return _run(self._native.begin(read_only=False), lambda section: body(section, *args, **kwargs))
        finally:
            _thread.is_writing = False

    def run_read_only(self, body: Callable[Concatenate[Section, P], R], /, *args: P.args, **kwargs: P.kwargs) -> R:
        """As `run`, for a body that only reads. It sees one snapshot, and makes no writer fail."""
        return _run(self._native.begin(read_only=True), lambda section: body(section, *args, **kwargs))

    @contextmanager
    def snapshot(self) -> Iterator[Section]:
        """One read-only try, for a `with` block. A block cannot run again, so it may raise `Conflict` or `Fenced`."""
        attempt = self._native.begin(read_only=True)
        try:
            yield Section(attempt)
            attempt.commit()
        finally:
            attempt.abandon()

    def outcome(self, section_id: bytes) -> bool:
        """Whether the try with this `Section.id` committed. If not, it never will."""
        return self._native.outcome(section_id)


def attach(cluster_file: str | os.PathLike[str]) -> Space:
    """Joins the cluster that the file describes. It waits for up to 10 s."""
    # For Python's own FileNotFoundError.
    os.stat(cluster_file)
    return Space(_native.Space(cluster_file))


def _run(attempt: _native.Try, body: Callable[[Section], R]) -> R:
    """The library decides in `finish` whether to run the body again. KeyboardInterrupt and SystemExit do not ask it."""
    try:
        while True:
            try:
                result = body(Section(attempt))
            except Exception:
                following = None if attempt.is_over() else attempt.finish(body_succeeded=False)
                if following is None:
                    raise
            else:
                if isinstance(result, GeneratorType | CoroutineType | AsyncGeneratorType):
                    raise TypeError("a generator or a coroutine would run after its section; use a plain function")
                following = attempt.finish(body_succeeded=True)
                if following is None:
                    return result
            attempt = following
    finally:
        attempt.abandon()
