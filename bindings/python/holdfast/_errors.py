"""What can go wrong. After any error but `Unknown`, none of the try's writes ever appears."""


class Error(Exception):
    """The base of this package's exceptions."""


class Conflict(Error):
    """The try lost to another section, or to a failover. `Space.run` retries."""


class Fenced(Error):
    """The cluster took this process for dead. It rejoins by itself, and `Space.run` retries."""


class Unavailable(Error, TimeoutError):
    """The cluster did not answer within the timeout."""


class Unknown(Error):
    """The commit may or may not have happened. `Space.outcome` tells which.

    It is no `TimeoutError`, so that code which retries those does not do the work twice.
    """


class Invalid(Error, ValueError):
    """The program made a mistake. The same call will fail again."""


class NoSpace(Error, MemoryError):
    """The heap is full, or a home's memory or disk, or a limit on size was reached."""


class Denied(Error, PermissionError):
    """The cluster refuses this process: its key does not allow this, or its release or history is another."""


class Forgotten(Error):
    """The cluster can no longer tell whether the try committed."""


class Lapsed(Error):
    """The claim on a job or a lock has ended, or the barrier has lost a member. The try saved nothing."""


class Expired(Error):
    """The snapshot is older than the program allowed, or a home no longer has its state."""


class OutsideTry(Error, RuntimeError):
    """A section or one of its objects was used after its try, in another try, or by another thread."""
