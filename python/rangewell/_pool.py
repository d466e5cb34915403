"""The blocking API."""

import contextlib
import json
import os
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

from rangewell import _native, _operations
from rangewell._errors import Error, Timeout, Unavailable
from rangewell._operations import Operation, T
from rangewell._types import Buffers, Key, ObjectInfo, ObjectRead, Ranges

_DRAIN_STEP = 5.0
"""A drain is awaited this many seconds at a time, so that Ctrl-C gets through."""


def connect(
    address: str | None = None,
    namespace: str = "default",
    *,
    threads: int = 0,
    timeout: float = 5.0,
    token: str | None = None,
    token_file: str | os.PathLike[str] | None = None,
    tls_ca_file: str | os.PathLike[str] | None = None,
) -> "Pool":
    """Connects to a pool, or raises `Unavailable` if none answers within `timeout` seconds.

    `address` is a comma-separated list of meta servers, of which any one is enough. The default is
    $RANGEWELL_POOL, or else what a bare `rangewell up` started. The same key in two namespaces names two
    objects. `threads` is how many move bytes; 0 picks a number to suit the machine.

    A pool that has a secret raises `Denied` without a `token` or a `token_file`, whose defaults are
    $RANGEWELL_TOKEN and $RANGEWELL_TOKEN_FILE. `tls_ca_file` ($RANGEWELL_TLS_CA) turns TLS on, and holds the
    certificates to trust. Files are read again when they change.
    """
    if address is None:
        address = os.environ.get("RANGEWELL_POOL") or _local_pool_address()
    # Checked here, since the binding's own complaint would be no help.
    if token is not None and not isinstance(token, str):
        raise ValueError("a token is a str")
    files = [os.fspath(path or "") for path in (token_file, tls_ca_file)]
    return Pool(_native.Client(address, namespace, threads, timeout, token or "", *files))


def _local_pool_address() -> str:
    """Looks where src/cli/cluster_file.cc keeps the default pool."""
    folder = Path(os.environ.get("TMPDIR") or "/tmp", f"rangewell-{os.getuid()}")
    try:
        if folder.lstat().st_uid == os.getuid():
            return str(json.loads((folder / "cluster.json").read_text())["address"])
    except FileNotFoundError:
        pass
    raise Unavailable("no local pool is running; start one with `rangewell up`, or give an address")


class Pool:
    """A connection to a pool, for any number of threads but not across a fork.

    Calls release the GIL while they wait, and end within `timeout` seconds. Once one has returned or
    raised, its buffers are not touched again. `on_progress` runs on the calling thread.
    """

    def __init__(self, client: _native.Client) -> None:
        self._client = client

    def __enter__(self) -> "Pool":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Calls still in flight raise `Unavailable`."""
        self._client.close()

    def put(
        self,
        key: Key,
        data: Buffers,
        timeout: float = 30.0,
        *,
        replicas: int | None = None,
        attributes: bytes = b"",
        on_progress: Callable[[int], object] | None = None,
    ) -> bool:
        """Stores `data`, or the concatenation of a list of buffers, without copying it first.

        True means that every replica is complete. False means that the key exists, and nothing changed.
        `replicas` defaults to the pool's count. `attributes` (up to 256 KiB) comes back from `stat`.
        """
        return _run(_operations.put(self._client, key, data, timeout, replicas, attributes, on_progress))

    def read(
        self,
        key: Key,
        ranges: Ranges | None = None,
        *,
        into: Buffers | None = None,
        timeout: float = 5.0,
        version: str | None = None,
        accept_expired: bool = False,
        on_progress: Callable[[int], object] | None = None,
    ) -> Buffers:
        """Returns the verified bytes of `ranges` in the order given, or of the whole object if it is None.

        Ranges may be unsorted, unaligned, empty, repeated or overlapping. The result is `into` if given,
        and otherwise new `bytes`. After a failure the contents of `into` are undefined.

        With `version`, any other version is a `Miss`. With `accept_expired`, the read goes on while no meta
        server can be reached, and may then return a removed version: use it for keys that name their
        content. `on_progress(n)` says that the first n bytes are verified and final.
        """
        return _run(
            _operations.read(self._client, key, ranges, into, timeout, version, accept_expired, on_progress)
        )

    def read_many(
        self,
        objects: Iterable[ObjectRead],
        *,
        timeout: float = 5.0,
        accept_expired: bool = False,
        on_progress: Callable[[int, int], object] | None = None,
    ) -> list[Buffers]:
        """Reads from several objects at once, all or nothing, and returns each one's `into`.

        `on_progress(i, n)` says that the first n bytes of `objects[i].into` are verified and final.
        """
        return _run(_operations.read_many(self._client, objects, timeout, accept_expired, on_progress))

    def stat(
        self, key: Key, timeout: float = 5.0, *, cached: bool = False, accept_expired: bool = False
    ) -> ObjectInfo:
        """Describes an object, or raises `Miss`. With `cached`, an unexpired placement saves the lookup."""
        return _run(_operations.stat(self._client, key, timeout, cached, accept_expired))

    def stat_many(
        self, keys: Iterable[Key], timeout: float = 5.0, *, cached: bool = False, accept_expired: bool = False
    ) -> list[ObjectInfo | None]:
        """Like `stat`, in one round trip, with None for each miss. Any other failure is raised."""
        return _run(_operations.stat_many(self._client, keys, timeout, cached, accept_expired))

    def stat_each(
        self, keys: Iterable[Key], timeout: float = 5.0, *, cached: bool = False, accept_expired: bool = False
    ) -> list[ObjectInfo | Error]:
        """Like `stat_many`, but a key's failure, a `Miss` too, is returned in its place."""
        return _run(_operations.stat_each(self._client, keys, timeout, cached, accept_expired))

    def remove(self, key: Key, timeout: float = 15.0) -> bool:
        """True if the object was there. Either way, no read that starts afterwards returns it.

        This can take a whole lease (11 s) if one of its holders is silent.
        """
        return _run(_operations.remove(self._client, key, timeout))

    def drain(self, node: str, timeout: float = 3600.0) -> None:
        """Moves every replica off the node at that address, so that it can be stopped with no loss.

        The node takes nothing new until it restarts or `cancel_drain` is called, even after a `Timeout`.
        `status` shows the progress. Raises `Unavailable` if the replicas have nowhere to go.
        """
        deadline = time.monotonic() + timeout
        while deadline - time.monotonic() > _DRAIN_STEP:
            with contextlib.suppress(Timeout):
                return self._client.drain(node, _DRAIN_STEP, False)
        return self._client.drain(node, max(deadline - time.monotonic(), 0), False)

    def cancel_drain(self, node: str, timeout: float = 15.0) -> None:
        """Puts a draining or drained node back in service."""
        self._client.drain(node, timeout, True)

    def status(self, timeout: float = 2.0) -> dict[str, Any]:
        """The pool's meta servers and nodes, as `rangewell status --json` prints them."""
        return dict(json.loads(self._client.status_json(timeout)))

    def counters(self) -> dict[str, int]:
        """This connection's totals, named as in `Counters` in include/rangewell/types.h."""
        return dict(json.loads(self._client.counters_json()))


def _run(operation: Operation[T]) -> T:
    while True:
        try:
            wait = next(operation)
        except StopIteration as end:
            return end.value  # type: ignore[no-any-return]
        try:
            ended = wait.on_progress is None
            while not ended:
                ended = wait.call.wait_for_news()
                wait.report_progress()
        finally:
            # Also when on_progress raised or Ctrl-C came: the library may still be using the buffers.
            wait.call.wait()
