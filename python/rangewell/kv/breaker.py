"""A circuit breaker: once a call has run out of time, calls like it are left out until the pool answers.

Otherwise each would wait for its whole timeout, holding the engine's memory or the thread that others need.
"""

import logging
import threading
from collections.abc import Callable

# Seconds before each probe. A pool may answer probes though its nodes are silent, so this is also the time
# that an engine has to empty its queue of calls that were waiting behind the one that failed.
_REST = 0.5


class Breaker:
    """Thread-safe."""

    def __init__(self, calls: str, probe: Callable[[], bool], log: logging.Logger) -> None:
        """`probe()` says whether the pool answers. It runs on a thread of the breaker's, and never raises."""
        self._calls = calls
        self._probe = probe
        self._log = log
        self._tripped = threading.Lock()
        self._stopped = threading.Event()

    @property
    def tripped(self) -> bool:
        return self._tripped.locked()

    def trip(self) -> None:
        if self._tripped.acquire(blocking=False):
            self._log.info("Rangewell has suspended %s until the pool answers", self._calls)
            threading.Thread(target=self._recover, name="rangewell-probe", daemon=True).start()

    def stop(self) -> None:
        self._stopped.set()

    def _recover(self) -> None:
        while not self._stopped.wait(_REST):
            if self._probe():
                self._tripped.release()
                self._log.info("Rangewell has resumed %s", self._calls)
                return
