"""A connection that is made when first needed, so that an engine starts and serves while the pool is down."""

import threading
import time
from collections.abc import Callable
from typing import Generic, TypeVar

import rangewell
from rangewell.kv.settings import Settings

T = TypeVar("T")


class Link(Generic[T]):
    """Holds what `build` makes of the connection, such as a PrefixCache. Thread-safe."""

    def __init__(self, settings: Settings, build: Callable[[rangewell.Pool], T]) -> None:
        self._settings = settings
        self._build = build
        self._lock = threading.Lock()
        self._connected: tuple[rangewell.Pool, T] | None = None
        self._lookups_taken = 0

    def get(self, deadline: float) -> T:
        """Raises rangewell.Error if there is no connection by `deadline`, a `time.monotonic()`."""
        # A save has long to finish, but must not hold the engine's pages for as long while the pool is down.
        deadline = min(deadline, time.monotonic() + self._settings.match_timeout)
        if not self._lock.acquire(timeout=seconds_until(deadline)):
            raise rangewell.Timeout(f"no connection to {self._settings.pool} yet")
        try:
            if self._connected is None:
                pool = rangewell.connect(
                    self._settings.pool, namespace=self._settings.namespace, timeout=seconds_until(deadline)
                )
                self._connected = pool, self._build(pool)
            return self._connected[1]
        finally:
            self._lock.release()

    def take_lookups(self) -> int:
        """How many keys have been looked up since the last call."""
        if self._connected is None:
            return 0
        with self._lock:
            counters = self._connected[0].counters()
            before, self._lookups_taken = self._lookups_taken, counters["lookups"] - counters["renewals"]
            return max(self._lookups_taken - before, 0)

    def close(self) -> None:
        with self._lock:
            if self._connected is not None:
                self._connected[0].close()


def seconds_until(deadline: float) -> float:
    """At least a millisecond, so that a late call times out as any other would."""
    return max(deadline - time.monotonic(), 0.001)
