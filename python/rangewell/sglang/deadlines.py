"""One deadline for all the loads of a request, which runs from its match.

SGLang runs one load at a time. If each had a clock of its own, a request would wait for the timeouts of all
those ahead of it.
"""

import collections
import threading
import time
from collections.abc import Callable

_MAX_REQUESTS = 1 << 14  # SGLang doesn't say when a request has ended, so the oldest are forgotten.


class LoadDeadlines:
    """Thread-safe."""

    def __init__(self, timeout: Callable[[int], float]) -> None:
        """`timeout` gives the seconds for so many tokens."""
        self._timeout = timeout
        self._lock = threading.Lock()
        self._deadlines: collections.OrderedDict[str, float] = collections.OrderedDict()

    def matched(self, request: str | None, tokens: int) -> None:
        if request is None:
            return
        with self._lock:
            self._deadlines[request] = time.monotonic() + self._timeout(tokens)
            self._deadlines.move_to_end(request)
            if len(self._deadlines) > _MAX_REQUESTS:
                self._deadlines.popitem(last=False)

    def of(self, request: str | None, tokens: int) -> float:
        """As a `time.monotonic()`. `tokens` count only for a load that had no match."""
        with self._lock:
            known = None if request is None else self._deadlines.get(request)
        return time.monotonic() + self._timeout(tokens) if known is None else known
