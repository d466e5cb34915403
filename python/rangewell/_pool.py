"""The blocking API."""

import json
import os
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any, Concatenate

from rangewell import _keeping, _native, _operations
from rangewell._errors import Unavailable
from rangewell._operations import LargeStart, Operation, P, Start, T
from rangewell._types import Key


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

    `address` is a comma-separated list of meta servers, which should follow the pool's `ID@`. Then, or with a
    token that names the pool, any one is enough. Otherwise each must answer, or be known to the others. The
    default is $RANGEWELL_POOL, or else what a bare `rangewell up` started. The same key in two namespaces
    names two objects. `threads` is how many move bytes; 0 picks a number to suit the machine.

    A pool that has a secret raises `Denied` without a `token` or a `token_file`, whose defaults are
    $RANGEWELL_TOKEN and $RANGEWELL_TOKEN_FILE. `tls_ca_file` ($RANGEWELL_TLS_CA) turns TLS on, and holds the
    certificates to trust. Files are read again when they change.
    """
    if address is None:
        address = default_address()
    # Checked here, since the binding's own complaint would be no help.
    if token is not None and not isinstance(token, str):
        raise ValueError("a token is a str")
    files = [os.fspath(path or "") for path in (token_file, tls_ca_file)]
    return Pool(_native.Connection(address, namespace, threads, timeout, token or "", *files))


def default_address() -> str:
    return _native.variable("RANGEWELL_POOL") or _local_pool_address()


def _local_pool_address() -> str:
    """Looks where src/cli/cluster_file.cc keeps the default pool."""
    folder = Path(os.environ.get("TMPDIR") or "/tmp", f"rangewell-{os.getuid()}")
    try:
        if folder.lstat().st_uid == os.getuid():
            cluster = json.loads((folder / "cluster.json").read_text())
            named = int(cluster.get("pool_id", "0"), 16) != 0
            return f"{cluster['pool_id']}@{cluster['address']}" if named else str(cluster["address"])
    except (FileNotFoundError, ValueError, KeyError, TypeError, AttributeError):
        pass
    raise Unavailable(
        "no local pool is running; give an address, or start one with `rangewell up`. "
        "That program does not come with this package: `make` builds it in the source's build/bin"
    )


def _run(operation: Operation[T]) -> T:
    try:
        while True:
            try:
                wait = next(operation)
            except StopIteration as end:
                return end.value  # type: ignore[no-any-return]
            if isinstance(wait, LargeStart):
                wait.run()
                continue
            ended = wait.on_progress is None
            while not ended:
                ended = wait.call.wait_for_news()
                wait.report_progress()
            wait.call.wait()
    except BaseException:
        operation.close()
        raise


def _blocking(start: Start[P, T]) -> Callable[Concatenate["Pool", P], T]:
    def method(self: "Pool", /, *args: P.args, **kwargs: P.kwargs) -> T:
        with _native.Scope(self._connection) as caller:
            return _run(start(caller, *args, **kwargs))

    _operations.document(method, start)
    return method


class Pool:
    """A connection to a pool, for any number of threads but not across a fork.

    Calls release the GIL while they wait, and end within `timeout` seconds. Once one has returned or
    raised, its buffers are not touched again, so even Ctrl-C waits for a put or a read to end. It ends any
    other change as a timeout would. `on_progress` runs on the calling thread.
    """

    def __init__(self, connection: _native.Connection) -> None:
        self._connection = connection

    def __enter__(self) -> "Pool":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Calls still in flight raise `Unavailable`."""
        self._connection.close()

    put = _blocking(_operations.put)
    put_many = _blocking(_operations.put_many)
    read = _blocking(_operations.read)
    read_many = _blocking(_operations.read_many)
    view = _blocking(_operations.view)
    stat = _blocking(_operations.stat)
    stat_many = _blocking(_operations.stat_many)
    stat_each = _blocking(_operations.stat_each)
    remove = _blocking(_operations.remove)
    contains = _blocking(_operations.contains)
    clear = _blocking(_operations.clear)
    explain = _blocking(_keeping.explain)
    explain_many = _blocking(_keeping.explain_many)
    pin = _blocking(_keeping.pin)
    prefetch = _blocking(_keeping.prefetch)
    resize = _blocking(_keeping.resize)
    drain = _blocking(_operations.drain)
    cancel_drain = _blocking(_operations.cancel_drain)
    set_quota = _blocking(_operations.set_quota)
    _list_keys = _blocking(_operations.list_keys)

    def __contains__(self, key: Key) -> bool:
        return self.contains(key)

    def keys(self, prefix: Key = "", timeout: float = 30.0) -> Iterator[Key]:
        """The keys of this namespace that begin with `prefix`, in no order.

        They are fetched a page at a time, and `timeout` is for each page. A key that exists throughout comes
        exactly once. One that is put or removed meanwhile may or may not come. Each is a `str`, unless it
        was put as `bytes` that are not UTF-8.
        """
        page, cursor = self._list_keys(prefix, b"", timeout)  # Now, so that bad input raises at the call.
        return self._keys_from(page, prefix, cursor, timeout)

    def _keys_from(self, page: list[Key], prefix: Key, cursor: bytes, timeout: float) -> Iterator[Key]:
        yield from page
        while cursor:
            page, cursor = self._list_keys(prefix, cursor, timeout)
            yield from page

    def touch(self, chain: Iterable[Key]) -> None:
        """Counts up to 4,096 objects as just used, without reading them, and returns at once.

        They are taken to be a chain in which each is useless without those before it, so the earlier ones are
        kept longer. Absent keys are ignored, and it may have no effect while a server is failing, or far
        behind with earlier touches.
        """
        self._connection.touch(chain)

    def quota(self, namespace: str, *, timeout: float = 15.0) -> int | None:
        """The namespace's quota in bytes, if it has one."""
        return self._connection.quota(_operations.checked_namespace(namespace), timeout)

    def status(self, timeout: float = 2.0) -> dict[str, Any]:
        """The pool's servers, tiers and namespaces, as `rangewell status --json` prints them."""
        return dict(json.loads(self._connection.status_json(timeout)))

    def counters(self) -> dict[str, int]:
        """This connection's totals, named as in `Counters` in include/rangewell/types.h."""
        return dict(json.loads(self._connection.counters_json()))
