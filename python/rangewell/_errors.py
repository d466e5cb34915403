"""How a call can fail. Bad input raises ValueError instead, and changes nothing."""


class Error(Exception):
    """The base of every failure of a pool."""

    complete_objects: int = 0
    """So many objects of a failed `read_many`, from the first on, are known to be complete all the same."""


class Miss(Error):
    """The pool does not hold the object, or not the version asked for. Recompute it."""

    reason: str = "unknown"
    """Is "evicted", "expired", "removed" or "node_lost". It is "unknown" too if it was never stored."""


class Busy(Error):
    """Refused at once because of load. Nothing changed."""


class Timeout(Error):
    """The deadline passed. A put or a remove may still take effect."""


class Unavailable(Error):
    """A server that the call needs is away. A put or a remove may still take effect."""


class Closed(Unavailable, ValueError):
    """The pool is closed. That is bad input for a new call, and a failure for one between its steps."""


class Corrupt(Error):
    """Every replica is damaged in its holder's memory, or a put's bytes failed their check."""


class Denied(Error):
    """The token does not allow the call."""


for _error in (Error, *Error.__subclasses__()):
    _error.__module__ = "rangewell"  # The name that tracebacks show.
