"""Attaching to a cluster, and running sections."""

import inspect
import os
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from types import AsyncGeneratorType, CoroutineType, FrameType, GeneratorType, TracebackType
from typing import Concatenate, NamedTuple, ParamSpec, Self, TypeVar, overload
from weakref import WeakSet

from . import _native
from ._errors import Conflict, Error, Fenced, Invalid, Unknown
from ._interruptions import find_interruption, interrupts_caller
from ._section import Section

P = ParamSpec("P")
R = TypeVar("R")


class Stats(NamedTuple):
    """The counts that `Space.stats` gives."""

    sections: int
    tries: int
    #: Waits for the cluster: fetches, timestamps and commits.
    round_trips: int
    #: Lines that tries took from the cache.
    cache_hits: int
    #: Lines that they fetched from their homes.
    cache_misses: int
    fences: int


class _Blocks(threading.local):
    """A thread's `with` blocks on one snapshot.

    Generators and tasks leave theirs in any order, and `__exit__` is not told which. So all tries last until the last
    block is left.
    """

    def __init__(self) -> None:
        self.tries: list[_native.Try] = []
        self.open = 0


class Snapshot:
    """The space as of one moment, for a limited time. Its sections need no network for the pages that are cached.

    Threads can share it. Each `run` and each `with` block is a read-only section, which raises `Expired` if the time
    is up before it ends.
    """

    def __init__(self, native: _native.Snapshot) -> None:
        self._native = native
        self._blocks = _Blocks()

    def run(self, body: Callable[Concatenate[Section, P], R], /, *args: P.args, **kwargs: P.kwargs) -> R:
        """As `Space.run_read_only`."""
        return _run(self._native.begin(), lambda section: body(section, *args, **kwargs))

    def __enter__(self) -> Section:
        attempt = self._native.begin()
        self._blocks.tries.append(attempt)
        self._blocks.open += 1
        return Section(attempt)

    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None
    ) -> None:
        blocks = self._blocks
        blocks.open -= 1
        try:
            if kind is None:
                # Any try can tell whether the time is up.
                (blocks.tries[0] if len(blocks.tries) == 1 else self._native.begin()).commit()
        finally:
            while blocks.tries and not blocks.open:
                blocks.tries.pop().abandon()

    def close(self) -> None:
        """Lets the homes drop its state, without waiting for the garbage collector."""
        self._native.close()


class Space:
    """A process's membership of a cluster. Its threads can share it. A forked child attaches anew."""

    def __init__(self, native: _native.Space) -> None:
        self._native = native
        self._snapshots = WeakSet[Snapshot]()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Detaches, once the sections that are under way have ended. Its snapshots end with it."""
        for snapshot in list(self._snapshots):
            snapshot.close()
        self._native.close()

    @property
    def timeout(self) -> float:
        """The longest that any one step of a section waits, in seconds: 10 at first."""
        return self._native.timeout()

    @timeout.setter
    def timeout(self, seconds: float) -> None:
        self._native.set_timeout(seconds)

    def stats(self) -> Stats:
        """What this process has done since it attached. A try is counted when it ends."""
        return Stats(*self._native.stats())

    def run(self, body: Callable[Concatenate[Section, P], R], /, *args: P.args, **kwargs: P.kwargs) -> R:
        """Calls `body(section, ...)` and commits, retrying after conflicts, so that a return means exactly once.

        If the body raises, its writes are dropped. The exception comes out only if what the body read was current;
        otherwise the body runs again. The exception of a signal's handler or a trace function always comes out.
        """
        return _run_writing(self._native.begin(read_only=False), lambda section: body(section, *args, **kwargs))

    def load(self, body: Callable[Concatenate[Section, P], R], /, *args: P.args, **kwargs: P.kwargs) -> R:
        """As `run`, for a body that builds a large structure.

        What it allocates lies in this process's memory until the commit. So using that takes no round trips, and does
        not count toward the limit on a section's writes.
        """
        return _run_writing(self._native.begin_load(), lambda section: body(section, *args, **kwargs))

    def run_read_only(self, body: Callable[Concatenate[Section, P], R], /, *args: P.args, **kwargs: P.kwargs) -> R:
        """As `run`, for a body that only reads. It sees one snapshot, and makes no writer fail."""
        return _run(self._native.begin(read_only=True), lambda section: body(section, *args, **kwargs))

    def run_recent(
        self, max_age: float, body: Callable[Concatenate[Section, P], R], /, *args: P.args, **kwargs: P.kwargs
    ) -> R:
        """As `run_read_only`, but it may miss the commits of the last `max_age` seconds, this process's own too.

        Such sections share a moment for that long, so they need no network for the pages that are cached.
        """
        return _run(self._native.begin_recent(max_age), lambda section: body(section, *args, **kwargs))

    @overload
    def snapshot(self) -> AbstractContextManager[Section]: ...
    @overload
    def snapshot(self, max_age: float) -> Snapshot: ...
    def snapshot(self, max_age: float | None = None) -> AbstractContextManager[Section] | Snapshot:
        """The space as it is now. With `max_age`, this is a `Snapshot` that expires after so many seconds.

        Without, it is one read-only try, for a `with` block. A block cannot run again, so it may raise `Conflict` or
        `Fenced`.
        """
        if max_age is None:
            return _one_try(lambda: self._native.begin(read_only=True))
        snapshot = Snapshot(self._native.snapshot(max_age))
        self._snapshots.add(snapshot)
        return snapshot

    def outcome(self, section_id: bytes) -> bool:
        """Whether the try with this `Section.id` committed. If not, it never will."""
        return self._native.outcome(section_id)


def attach(cluster_file: str | os.PathLike[str]) -> Space:
    """Joins the cluster that the file describes. It waits for up to 10 s."""
    # For Python's own FileNotFoundError.
    os.stat(cluster_file)
    return Space(_native.Space(cluster_file))


@contextmanager
def _one_try(begin: Callable[[], _native.Try]) -> Iterator[Section]:
    attempt = begin()
    try:
        yield Section(attempt)
        attempt.commit()
    finally:
        attempt.abandon()


def _is_in_body() -> bool:
    """It asks the stack, since greenlets share a thread.

    A child that was forked in a body is not inside it. Nor is code that has interrupted it, such as a signal's handler.
    """
    callees: list[FrameType] = []
    frame = inspect.currentframe()
    while frame := frame and frame.f_back:
        if frame.f_code is _call_body.__code__:
            return frame.f_locals["pid"] == os.getpid() and not any(map(interrupts_caller, callees))
        callees.append(frame)
    return False


def _callers_place() -> tuple[str, int]:
    """The file and the line that called this module, by which `holdfast conflicts` names a section."""
    frame = sys._getframe(1)
    while frame.f_globals is globals() and frame.f_back:
        frame = frame.f_back
    return frame.f_code.co_filename, frame.f_lineno or 0


def _call_body(body: Callable[[Section], R], section: Section, pid: int) -> R:
    """Its frame marks the body's for `_is_in_body`, which reads `pid`."""
    return body(section)


def _run_writing(attempt: _native.Try, body: Callable[[Section], R]) -> R:
    if _is_in_body():
        attempt.abandon()
        raise Invalid("a section within another would commit at each of its tries; pass the section on instead")
    return _run(attempt, body, may_write=True)


def _run(attempt: _native.Try, body: Callable[[Section], R], may_write: bool = False) -> R:
    """The library decides in `finish` whether to run the body again. It is not asked after an interruption."""
    outer = sys.exception()
    may_have_committed = False
    try:
        try:
            attempt.promise_finish()
            attempt.set_place(*_callers_place())
            while True:
                try:
                    result = _call_body(body, Section(attempt), os.getpid())
                except Exception as error:
                    interruption = find_interruption(error, outer)
                    if interruption is not None and interruption is not error and isinstance(error, Conflict | Fenced):
                        # The body met this as it tidied up.
                        raise interruption from None
                    if interruption is not None or attempt.is_over():
                        raise
                    following = attempt.finish(body_succeeded=False)
                    if following is None:
                        raise
                else:
                    if isinstance(result, GeneratorType | CoroutineType | AsyncGeneratorType):
                        raise TypeError("a generator or a coroutine would run after its section; use a plain function")
                    may_have_committed = may_write
                    following = attempt.finish(body_succeeded=True)
                    if following is None:
                        return result
                    may_have_committed = False
                attempt = following
        finally:
            attempt.abandon()
    except Error as error:
        # The commit's own error has left no frame, since `finish` is native. Any other is about another section.
        if may_have_committed and error.__traceback__ and error.__traceback__.tb_next:
            raise Unknown(f"the commit was interrupted by code that raised {error!r}, and may have happened") from error
        raise
