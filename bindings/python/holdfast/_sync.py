"""The lock and the barrier of docs/guides/locks.md. `Section.create` makes them."""

from __future__ import annotations

from dataclasses import dataclass

from . import _native
from ._cached import cached_property
from ._collections import Collection


@dataclass(frozen=True)
class Token:
    """Shows that a `Lock` is held. It outlives its section."""

    ticket: bytes


@dataclass(frozen=True)
class Member:
    """One of a `Barrier`'s members. It outlives its section. Ranks count from 0, in the order of joining."""

    rank: int
    ticket: bytes


class _Synchronizer(Collection):
    @cached_property
    def _sync(self) -> _native.Synchronizer:
        return _native.Synchronizer(self._attempt, self._handle)


class Lock(_Synchronizer, shows="Lock"):
    """A lock that lasts over many sections, and that a dead holder gives up."""

    def acquire(self, wait: float = 0, time_limit: float | None = None) -> Token | None:
        """Takes the lock. None if it has not got it within `wait` seconds.

        It is taken back if this program is fenced, or after `time_limit` seconds.
        """
        ticket = self._sync.lock_acquire(wait, time_limit)
        return None if ticket is None else Token(ticket)

    def validate(self, token: Token) -> None:
        """Fails the try as `Lapsed` unless the token still holds the lock. Call it in each section under the lock."""
        self._sync.lock_validate(token.ticket)

    def release(self, token: Token) -> None:
        """Validates the token, and gives the lock up."""
        self._sync.lock_release(token.ticket)

    def is_held(self) -> bool:
        return self._sync.lock_is_held()

    def destroy(self) -> None:
        self._sync.lock_destroy()


class Barrier(_Synchronizer, shows="Barrier"):
    """A barrier for a fixed number of members, and any number of rounds. A lost member breaks it."""

    def join(self, wait: float = 0) -> Member | None:
        """Becomes a member. None if the barrier stays full for `wait` seconds.

        Joining a broken barrier starts it afresh at round 0, and the other members must join again.
        """
        joined = self._sync.barrier_join(wait)
        return None if joined is None else Member(*joined)

    def arrive(self, member: Member, round: int) -> None:
        """Counts the member in for this round, as the section commits. `Lapsed` if a member has been lost."""
        self._sync.barrier_arrive(member.ticket, round)

    def wait(self, member: Member, round: int, timeout: float) -> bool:
        """Whether all members have arrived in this round. `Lapsed` if a member is lost first.

        It sleeps for up to `timeout` seconds until they have, so call it in a section of its own.
        """
        return self._sync.barrier_wait(member.ticket, round, timeout)

    def leave(self, member: Member) -> None:
        """Ends the membership, which breaks the barrier. A round that is complete stays so."""
        self._sync.barrier_leave(member.ticket)

    def destroy(self) -> None:
        self._sync.barrier_destroy()
