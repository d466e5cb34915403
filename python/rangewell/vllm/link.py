"""A connection that is made when first needed, so that an engine starts and serves while the pool is down."""

import threading
import time

import rangewell
from rangewell import kv
from rangewell.vllm.settings import Settings


class Link:
    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self._lock = threading.Lock()
        self._pool: rangewell.Pool | None = None
        self._caches: dict[kv.Layout, kv.PrefixCache] = {}

    def cache(self, layout: kv.Layout, deadline: float) -> kv.PrefixCache:
        """Raises rangewell.Error if there is no connection by `deadline`."""
        if not self._lock.acquire(timeout=seconds_until(deadline)):
            raise rangewell.Timeout(f"no connection to {self._settings.pool} yet")
        try:
            if self._pool is None:
                self._pool = rangewell.connect(
                    self._settings.pool, namespace=self._settings.namespace, timeout=seconds_until(deadline)
                )
            if layout not in self._caches:
                self._caches[layout] = kv.PrefixCache(self._pool, layout)
            return self._caches[layout]
        finally:
            self._lock.release()

    def close(self) -> None:
        with self._lock:
            if self._pool is not None:
                self._pool.close()


def seconds_until(deadline: float) -> float:
    """At least a millisecond, so that a late call times out as any other would."""
    return max(deadline - time.monotonic(), 0.001)
