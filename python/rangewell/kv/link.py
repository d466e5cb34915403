"""A connection that is made when first needed, so that an engine starts and serves while the pool is down."""

import contextlib
import logging
import math
import threading
import time
from collections.abc import Callable, Iterator
from typing import Generic, Literal, TypeVar

import rangewell
from rangewell.kv.breaker import Breaker
from rangewell.kv.settings import Settings

T = TypeVar("T")

_SILENCE = (rangewell.Timeout, rangewell.Unavailable)
# While the pool is silent, a match has only the time to use the objects that its client already knows.
_GLANCE = 0.002
# For a connection that no call waits for. Each name server that is dead can add 5 s to the pool's lookup.
_PATIENCE = 30.0


class Link(Generic[T]):
    """Holds what `build` makes of the connection, such as a PrefixCache. Thread-safe."""

    def __init__(self, settings: Settings, build: Callable[[rangewell.Pool], T], log: logging.Logger) -> None:
        self._settings = settings
        self._build = build
        self._lock = threading.Lock()
        self._connected: tuple[rangewell.Pool, T] | None = None
        self._patient: threading.Thread | None = None
        self._closed = False
        self._lookups_taken = 0
        self._probes = 0
        # Meta servers and nodes fail apart, so one kind of call may work while another does not.
        self._breakers = {
            calls: Breaker(calls, self._answers, log) for calls in ("matches", "loads", "saves")
        }

    @contextlib.contextmanager
    def asking(
        self, calls: Literal["matches", "loads", "saves"], deadline: float
    ) -> Iterator[tuple[T, float]]:
        """As `get`, for one call that holds something of the engine's. Also gives the deadline to keep to.

        Once such a call has run out of time, those of its kind fail at once until the pool answers again.
        """
        breaker = self._breakers[calls]
        if breaker.tripped:
            if calls != "matches" or self._connected is None:
                raise rangewell.Unavailable(f"{calls} are suspended until {self._settings.pool} answers")
            yield self._connected[1], min(deadline, time.monotonic() + _GLANCE)
            return
        try:
            # A save would go on trying for all of its long time, so it begins only if somebody is there.
            if calls == "saves":
                self._probe(deadline)
            yield self.get(deadline), deadline
        except _SILENCE:
            breaker.trip()
            raise
        if time.monotonic() >= deadline:  # Matches and loads come up short, and don't raise.
            breaker.trip()

    @property
    def suspended(self) -> bool:
        """Whether some kind of call is being left out until the pool answers."""
        return any(breaker.tripped for breaker in self._breakers.values())

    def get(self, deadline: float) -> T:
        """Raises rangewell.Error if there is no connection by `deadline`, a `time.monotonic()`."""
        return self._connect(deadline)[1]

    def pool(self) -> rangewell.Pool:
        """The connection itself, if there is one yet."""
        if self._connected is None:
            raise rangewell.Unavailable(f"no connection to {self._settings.pool} yet")
        return self._connected[0]

    def take_lookups(self) -> int:
        """How many keys have been looked up since the last call."""
        if self._connected is None:
            return 0
        with self._lock:
            counters = self._connected[0].counters()
            before = self._lookups_taken
            self._lookups_taken = max(before, counters["lookups"] - counters["renewals"] - self._probes)
            return self._lookups_taken - before

    def close(self) -> None:
        for breaker in self._breakers.values():
            breaker.stop()
        with self._lock:
            self._closed = True
            if self._connected is not None:
                self._connected[0].close()

    def _connect(self, deadline: float) -> tuple[rangewell.Pool, T]:
        deadline = self._briefly(deadline)
        if not self._lock.acquire(timeout=seconds_until(deadline)):
            raise rangewell.Timeout(f"no connection to {self._settings.pool} yet")
        try:
            if self._closed:
                raise ValueError("this connection has been closed")
            if self._connected is None:
                pool = self._dial(seconds_until(deadline))
                self._connected = pool, self._build(pool)
            return self._connected
        except _SILENCE:
            if self._patient is None or not self._patient.is_alive():
                self._patient = threading.Thread(
                    target=self._connect_patiently, name="rangewell-connect", daemon=True
                )
                self._patient.start()
            raise
        finally:
            self._lock.release()

    def _connect_patiently(self) -> None:
        """Connecting may take longer than any call can wait, and each call's attempt begins from nothing."""
        with contextlib.suppress(Exception):  # The calls' own attempts report it.
            pool = self._dial(_PATIENCE)
            with self._lock:
                if self._connected is None and not self._closed:
                    self._connected = pool, self._build(pool)
                    return
            pool.close()

    def _dial(self, timeout: float) -> rangewell.Pool:
        try:
            return rangewell.connect(self._settings.pool, namespace=self._settings.namespace, timeout=timeout)
        except ValueError as mistake:
            if "the token" in str(
                mistake
            ):  # It is malformed or unreadable, which to an engine is as if wrong.
                raise rangewell.Denied(str(mistake)) from None
            raise

    def _briefly(self, deadline: float) -> float:
        """However long a call has to finish, it gets only as long as a match to hear from the pool."""
        return min(deadline, time.monotonic() + self._settings.match_timeout)

    def _probe(self, deadline: float) -> None:
        pool, _ = self._connect(deadline)
        with self._lock:
            self._probes += 1
        with contextlib.suppress(rangewell.Miss, rangewell.Busy):
            # Another key each time, so that no one shard speaks for the pool.
            pool.stat(f"kv/probe/{self._probes}", seconds_until(self._briefly(deadline)))

    def _answers(self) -> bool:
        try:
            self._probe(math.inf)
        except Exception as error:  # Any other failure is quick, and the engine's own calls will report it.
            return not isinstance(error, _SILENCE)
        return True


def seconds_until(deadline: float) -> float:
    """At least a millisecond, so that a late call times out as any other would."""
    return max(deadline - time.monotonic(), 0.001)
