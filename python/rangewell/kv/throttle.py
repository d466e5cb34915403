"""Warnings that cannot flood an engine's log, and the guard that turns any failure into one.

When a pool is down, every request fails in the same way, thousands of times a minute.
"""

import contextlib
import logging
import threading
import time
from collections.abc import Callable, Iterator

import rangewell

_INTERVAL = 10.0  # Seconds between two warnings on one subject.


class ThrottledLog:
    """Thread-safe. Subjects must come from a fixed set, since each is remembered."""

    def __init__(self, logger: logging.Logger) -> None:
        self._logger = logger
        self._lock = threading.Lock()
        self._next_allowed: dict[str, float] = {}
        self._held_back: dict[str, int] = {}

    def warn(self, subject: str, error: Exception) -> None:
        with self._lock:
            now = time.monotonic()
            if now < self._next_allowed.get(subject, now):
                self._held_back[subject] = self._held_back.get(subject, 0) + 1
                return
            self._next_allowed[subject] = now + _INTERVAL
            held_back = self._held_back.pop(subject, 0)
        self._logger.warning(
            "%s: %s%s",
            subject,
            error,
            f" ({held_back} more since the last such warning)" if held_back else "",
            # Trouble in the pool is routine. Anything else is a bug, and its report needs the traceback.
            exc_info=None if isinstance(error, rangewell.Error) else error,
        )

    @contextlib.contextmanager
    def guard(self, subject: str, also: Callable[[Exception], object] = lambda _: None) -> Iterator[None]:
        """Warns of any exception in place of raising it. An engine can always go on without its cache."""
        try:
            yield
        except Exception as error:
            self.warn(subject, error)
            also(error)
