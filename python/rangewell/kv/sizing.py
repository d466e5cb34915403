"""How large the objects of a save may be, so that they fit the pool that they go to."""

import contextlib

import rangewell

# An object that nearly filled a node would evict all else there, and could not be written beside another.
_OBJECTS_IN_A_NODE = 8
# The status waits for a silent meta server, so it must not get a whole save's time.
_STATUS_TIMEOUT = 1.0


class ObjectSize:
    """Asks the pool once, and again only when told that the answer is out of date. Thread-safe."""

    def __init__(self, pool: rangewell.Pool, most_bytes: int) -> None:
        self._pool = pool
        self._most_bytes = most_bytes
        self._smallest_node = 0

    def limit(self, timeout: float) -> int:
        """In bytes."""
        if not self._smallest_node:
            with contextlib.suppress(rangewell.Busy):  # As when a whole fleet starts. Most saves fit anyway.
                self.refresh(timeout)
        return min(self._most_bytes, self._smallest_node // _OBJECTS_IN_A_NODE or self._most_bytes)

    def refresh(self, timeout: float) -> None:
        nodes = self._pool.status(min(timeout, _STATUS_TIMEOUT))["nodes"]
        self._smallest_node = min((node["memory"] for node in nodes if node["memory"]), default=0)
