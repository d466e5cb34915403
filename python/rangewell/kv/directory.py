"""The namings of the models that engines are serving, as small objects in their namespace.

A listing passes over every key of a pool, so the objects lie under a few fixed keys, which one call looks up.
They expire, and an engine puts them again for as long as it runs. So an engine that has gone leaves nothing
behind, and an eviction or a clear is mended in seconds.
"""

import logging
import random
import threading
import time

import rangewell
from rangewell.kv.naming import Naming
from rangewell.kv.settings import Settings
from rangewell.kv.throttle import ThrottledLog

PREFIX = "kv/models/"

_SLOTS = 256
_SLOTS_TRIED = 16
_COPIES = 2  # They expire at different times, so that one is always there.
_LIFE = 150, 300  # Seconds.
_RENEW_EVERY, _RETRY_EVERY = 5.0, 0.5
_REMEMBERED_FOR = 30.0  # A reader's memory outlasts an eviction.
_MAX_BYTES = 1 << 22


def register(pool: rangewell.Pool, naming: Naming, timeout: float = 5.0) -> None:
    """If all is in place, this costs a lookup for each copy."""
    keys = [_register_copy(pool, naming, copy, timeout) for copy in range(_COPIES)]
    pool.touch(keys)


def _register_copy(pool: rangewell.Pool, naming: Naming, copy: int, timeout: float) -> str:
    first, mark = int(naming.id, 16) + copy * _SLOTS // _COPIES, naming.id.encode()
    for key in (f"{PREFIX}{slot % _SLOTS}" for slot in range(first, first + _SLOTS_TRIED)):
        (info,) = pool.stat_many([key], timeout)
        if info is None:
            if pool.put(key, naming.encode(), timeout, attributes=mark, ttl=random.uniform(*_LIFE)):
                return key
            (info,) = pool.stat_many([key], timeout)
        if info is None or info.attributes == mark:
            return key
    raise rangewell.Busy("this namespace has too many models. Give some of them another")


class Registrar:
    """Keeps one naming registered, on a thread and a connection of its own."""

    def __init__(self, settings: Settings, naming: Naming, log: logging.Logger) -> None:
        self.denied = False
        self._settings = settings
        self._naming = naming
        self._warnings = ThrottledLog(log)
        self._closed = threading.Event()
        threading.Thread(target=self._run, name="rangewell-register", daemon=True).start()

    def close(self) -> None:
        self._closed.set()

    def _run(self) -> None:
        pool, wait = None, 0.0
        while not self._closed.wait(wait):
            try:
                pool = pool or rangewell.connect(self._settings.pool, self._settings.namespace, threads=1)
                register(pool, self._naming)
                self.denied, wait = False, _RENEW_EVERY
            except Exception as error:
                self.denied = isinstance(error, rangewell.Denied | ValueError)  # As for an unreadable token.
                wait = _RENEW_EVERY if self.denied else _RETRY_EVERY
                if not isinstance(error, rangewell.Timeout | rangewell.Unavailable):  # Others report those.
                    self._warnings.warn(
                        "Rangewell could not register this model for rangewell.prompts", error
                    )
        if pool is not None:
            pool.close()


class Directory:
    """What is registered in a namespace. Thread-safe."""

    def __init__(self, pool: rangewell.Pool, timeout: float) -> None:
        self._pool = pool
        self._timeout = timeout
        self._lock = threading.Lock()
        self._seen: dict[bytes, tuple[Naming, float]] = {}  # By id, with when.
        self._read_at = -float("inf")

    def namings(self, max_age: float) -> list[Naming]:
        """Raises rangewell.Error if access is denied, or if it knows of none and could not ask."""
        if time.monotonic() - self._read_at > max_age and self._lock.acquire(blocking=not self._seen):
            try:
                if time.monotonic() - self._read_at > max_age:
                    self._read()
            finally:
                self._lock.release()
        return sorted((naming for naming, _ in self._seen.values()), key=lambda each: (each.names, each.id))

    def _read(self) -> None:
        keys = [f"{PREFIX}{slot}" for slot in range(_SLOTS)]
        seen, failure = dict(self._seen), None
        for key, info in zip(keys, self._pool.stat_each(keys, self._timeout, fail_fast=True), strict=True):
            try:
                if isinstance(info, rangewell.Error):
                    raise info
                if info.attributes in seen:
                    seen[info.attributes] = seen[info.attributes][0], time.monotonic()
                elif info.size <= _MAX_BYTES:
                    data = self._pool.read(key, version=info.version, timeout=self._timeout, fail_fast=True)
                    seen[info.attributes] = Naming.decode(data), time.monotonic()
            except (rangewell.Miss, ValueError):
                pass
            except rangewell.Denied:
                self._seen = {}
                raise
            except rangewell.Error as error:
                failure = error
        if failure and not seen:
            raise failure
        now = time.monotonic()
        self._seen = {mark: each for mark, each in seen.items() if failure or now < each[1] + _REMEMBERED_FOR}
        self._read_at = now
