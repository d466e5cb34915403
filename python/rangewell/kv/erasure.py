"""The two rules by which a tenant's state stays gone, once its `key_prefix` has been cleared. No I/O.

It is read only under a lease, and never with `accept_expired`. And it is put with an `_as_of`, which is when
the request for it arrived, so that the pool refuses what was asked for before the clear, however late it
comes.
"""

import collections
import threading
import time
from collections.abc import Iterable

from rangewell.kv.prompt import TENANT_KEYS

_MAX_NAMES = 1 << 18  # About 50 MB.


def is_erasable(key: str) -> bool:
    """For a key, or its `key_prefix`."""
    return key.startswith(TENANT_KEYS)


def as_of(key: str, arrived: float | None) -> float | None:
    """What to put that key with. Shared state goes without, since a takeover also refuses what is older."""
    return arrived if is_erasable(key) else None


class Arrivals:
    """When the last request for each of some things arrived, as a `time.time()`. Thread-safe.

    This is for an engine whose saves do not say which request they are of.
    """

    def __init__(self, max_names: int = _MAX_NAMES) -> None:
        self._max_names = max_names
        self._lock = threading.Lock()
        self._times: collections.OrderedDict[str, float] = collections.OrderedDict()
        self._began = time.time()  # No request that has been forgotten, or was never noted, came earlier.

    def note(self, names: Iterable[str], arrived: float) -> None:
        with self._lock:
            for name in names:
                self._times[name] = max(self._times.pop(name, arrived), arrived)
            while len(self._times) > self._max_names:
                self._times.popitem(last=False)

    def earliest(self, names: Iterable[str], *, otherwise: str = "") -> float:
        """A name that is not known takes the time of the name `otherwise`, if that is."""
        with self._lock:
            unknown = self._times.get(otherwise, self._began)
            return min((self._times.get(name, unknown) for name in names), default=unknown)
