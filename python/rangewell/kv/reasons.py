"""Why the pool gave less of a prompt than was asked for. docs/prompts.md explains each reason."""

from collections.abc import Sequence

import rangewell

NEW, EVICTED, EXPIRED, REMOVED, NODE_LOST = "new", "evicted", "expired", "removed", "node_lost"
TIMEOUT, DENIED, CHEAPER, OFF, ERROR = "timeout", "denied", "cheaper_to_compute", "off", "error"

GONE = (EVICTED, EXPIRED, REMOVED, NODE_LOST)
ALL = (NEW, *GONE, TIMEOUT, DENIED, CHEAPER, OFF, ERROR)

_HOLDERS_DOWN = "every node that holds it is down"  # Any other lookup is unavailable for want of an answer.


def reason_of(error: Exception, *, was_there: bool = False) -> str:
    """`was_there` says that the object has just been matched."""
    if isinstance(error, rangewell.Miss):
        return error.reason if error.reason in GONE else EVICTED if was_there else NEW
    if isinstance(error, rangewell.Denied):
        return DENIED
    if isinstance(error, rangewell.Corrupt):
        return NODE_LOST
    if isinstance(error, rangewell.Unavailable) and (was_there or _HOLDERS_DOWN in str(error)):
        return NODE_LOST
    return TIMEOUT if isinstance(error, rangewell.Error) else ERROR


def shuts_out(reason: str, failures: Sequence[Exception]) -> bool:
    """Whether a match shows that the engine can't use the pool at all. `failures` are what it raised."""
    return reason == DENIED or (reason == ERROR and bool(failures))  # As when its TLS file can't be read.
