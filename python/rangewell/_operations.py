"""The methods of a pool that move data, written once for threads and for asyncio.

An operation is a generator. It yields each native call that it has started, and is resumed when that call
has ended. How to wait in between, and on which thread to start a large call, is all that `Pool` and
`AsyncPool` differ in.
"""

import contextlib
import functools
import inspect
import itertools
import time
from collections.abc import Callable, Generator, Iterable, Mapping, Sized
from typing import Any, Concatenate, NamedTuple, ParamSpec, TypeAlias, TypeVar, get_args

from rangewell import _native
from rangewell._errors import Closed, Error, Miss, Timeout, Unavailable
from rangewell._types import Buffers, Key, ObjectInfo, ObjectPut, ObjectRead, Ranges
from rangewell._view import View

T = TypeVar("T")
P = ParamSpec("P")

_HAND_BACK_FOR = 0.01
"""A stat that ends at its deadline still has this many seconds to turn its answers into Python objects."""

_COPIED = 1
"""In a put's progress, this stands in place of an object's index when the data has left the GPU."""


class Wait(NamedTuple):
    call: "_native.Call[Any]"
    uses_callers_memory: bool = False
    on_progress: Callable[[int, int], object] | None = None

    def report_progress(self) -> None:
        if self.on_progress is not None:
            for index, count in self.call.take_progress():
                self.on_progress(index, count)


class LargeStart:
    """Starts a call whose arguments take so long to take in that an event loop must not do it."""

    def __init__(self, method: Callable[..., Any], arguments: tuple[Any, ...], timeout: float) -> None:
        self._method = method
        self._arguments = arguments
        self._deadline = time.monotonic() + timeout
        self.call: _native.Call[Any] | None = None

    def run(self) -> None:
        """Leaves `call` as None if the time runs out."""
        with contextlib.suppress(Timeout):
            self.call = self._method(*self._arguments, max(0.0, self._deadline - time.monotonic()), True)


Operation: TypeAlias = Generator[Wait | LargeStart, None, T]
Start: TypeAlias = Callable[Concatenate[_native.Caller, P], Operation[T]]


def document(method: Callable[..., object], start: Callable[..., object]) -> None:
    """Has `help` show a method with the name, parameters and words of the operation that it runs."""
    functools.update_wrapper(method, start, assigned=("__name__", "__qualname__", "__doc__"))
    signature = inspect.signature(start)
    client, *rest = signature.parameters.values()
    this = inspect.Parameter("self", client.kind)
    result = get_args(signature.return_annotation)[-1]
    vars(method)["__signature__"] = signature.replace(parameters=[this, *rest], return_annotation=result)


def _start_large(
    method: "Callable[..., _native.Call[T] | None]", arguments: tuple[Any, ...], timeout: float
) -> "Operation[_native.Call[T]]":
    start = LargeStart(method, arguments, timeout)
    yield start
    if start.call is None:
        raise Timeout("the call's time ran out while its arguments were being taken in")
    return start.call


def checked_namespace(namespace: object) -> str:
    if not isinstance(namespace, str):
        raise ValueError(f"a namespace is a str, not {type(namespace).__name__}")
    return namespace


def _for_one_object(on_progress: Callable[[int], object] | None) -> Callable[[int, int], object] | None:
    return None if on_progress is None else lambda _index, count: on_progress(count)


def put(
    client: _native.Caller,
    key: Key,
    data: Buffers,
    timeout: float = 30.0,
    *,
    replicas: int | None = None,
    attributes: bytes = b"",
    ttl: float | None = None,
    on_progress: Callable[[int], object] | None = None,
    on_copied: Callable[[], object] | None = None,
    _as_of: float | None = None,  # Only for the connectors: see kv/erasure.py.
) -> Operation[bool]:
    """Stores `data`, or the concatenation of a list of buffers, without copying it first.

    True means that every replica is complete. False means that the key exists, and nothing changed.
    `replicas` defaults to the pool's count. `attributes` (up to 256 KiB) comes back from `stat`. With a
    `ttl`, the object is a miss once that many seconds have passed.

    Data on a GPU is first copied to the host. If that succeeds, `on_copied()` says that it may be changed.
    """

    def report(what: int, count: int) -> None:
        if what == _COPIED and on_copied is not None:
            on_copied()
        elif what != _COPIED and on_progress is not None:
            on_progress(count)

    arguments = (key, data, replicas, attributes, ttl, _as_of, on_progress is not None)
    call = client.put(*arguments, timeout, False) or (yield from _start_large(client.put, arguments, timeout))
    yield Wait(call, True, report if on_progress or on_copied else None)
    return call.result()


def put_many(
    client: _native.Caller,
    items: Mapping[Any, Buffers] | Iterable[ObjectPut],
    timeout: float = 30.0,
    *,
    replicas: int | None = None,
    ttl: float | None = None,
    _as_of: float | None = None,  # As in `put`.
) -> Operation[list[bool | Exception]]:
    """Stores up to 65,536 objects side by side, so that they are committed together.

    `items` maps keys to data, or gives (key, data) or (key, data, attributes). The result has an outcome for
    each, in order: True or False as from `put`, or the exception that `put` would have raised. So test it
    with `is True`. The call is not atomic, and of a repeated key the first wins. A malformed item raises
    ValueError before anything is stored.
    """
    # One key too many is enough to have the call refused.
    objects = (
        list(itertools.islice(items.items(), _native.MAX_KEYS + 1)) if isinstance(items, Mapping) else items
    )
    arguments = (objects, replicas, ttl, _as_of)
    try:
        call = client.put_many(*arguments, timeout, False) or (
            yield from _start_large(client.put_many, arguments, timeout)
        )
    except Timeout as late:
        if not isinstance(items, Sized):
            raise  # There is no telling how many outcomes are owed.
        return [late] * len(items)
    yield Wait(call, True)
    return call.result()


# Two switches are off by default, here and in the calls below. `accept_expired` reads on through an outage of
# the metadata, for a gain that was not measured, but may return a removed version: turn it on for keys that
# name their content (journal/engines-prefix-layer.md). `fail_fast` ends within 50 ms where a takeover takes 2
# to 3.5 s, but gives up hits: turn it on if you would rather compute than wait (journal/failing-fast.md). A
# stat's `cached` gains nothing, so leave it off (journal/bugs/stale-stat.md).
def read(
    client: _native.Caller,
    key: Key,
    ranges: Ranges | None = None,
    *,
    into: Buffers | None = None,
    timeout: float = 5.0,
    version: str | None = None,
    accept_expired: bool = False,
    fail_fast: bool = False,
    on_progress: Callable[[int], object] | None = None,
) -> Operation[Buffers]:
    """Returns the verified bytes of `ranges` in the order given, or of the whole object if it is None.

    Ranges may be unsorted, unaligned, empty, repeated or overlapping. The result is `into` if given,
    and otherwise new `bytes`. After a failure the contents of `into` are undefined.

    With `version`, any other version is a `Miss`. With `accept_expired`, the read goes on while no meta
    server can be reached, and may then return a removed version: use it for keys that name their
    content. With `fail_fast`, it raises `Unavailable` at once instead of waiting for the pool to recover,
    when nobody can say yet whether the object exists: its meta server is being replaced, or its holders are
    all down. `on_progress(n)` says that the first n bytes are verified and final.
    """
    if ranges is None:
        return (
            yield from _read_whole(
                client, key, into, timeout, version, accept_expired, fail_fast, on_progress
            )
        )
    return (
        yield from _read_ranges(
            client, ObjectRead(key, ranges, into, version), timeout, accept_expired, fail_fast, on_progress
        )
    )


def _read_ranges(
    client: _native.Caller,
    request: ObjectRead,
    timeout: float,
    accept_expired: bool,
    fail_fast: bool,
    on_progress: Callable[[int], object] | None,
) -> Operation[Buffers]:
    arguments = ([request], accept_expired, fail_fast, on_progress is not None)
    call = client.read(*arguments, timeout, False) or (
        yield from _start_large(client.read, arguments, timeout)
    )
    yield Wait(call, request.into is not None, _for_one_object(on_progress))
    return call.result()[0]


def _read_whole(
    client: _native.Caller,
    key: Key,
    into: Buffers | None,
    timeout: float,
    version: str | None,
    accept_expired: bool,
    fail_fast: bool,
    on_progress: Callable[[int], object] | None,
) -> Operation[Buffers]:
    """A size belongs to one version, so the read names it, and starts over if the key has another by then."""
    deadline = time.monotonic() + timeout
    announced = False
    destination = None if into is None else _native.Destination(into)

    def announce(count: int) -> None:
        nonlocal announced
        announced = True
        if on_progress is not None:
            on_progress(count)

    def left() -> float:
        return max(0.0, deadline - time.monotonic())

    # Any size that this client knows will do for a try, which so needs no meta server.
    info = yield from stat(client, key, timeout, accept_expired=True, fail_fast=fail_fast)
    try:
        if version not in (None, info.version):
            info = yield from stat(client, key, left(), fail_fast=fail_fast)
            if version != info.version:
                # A read of nothing tells a malformed version from one that is gone.
                yield from _read_ranges(
                    client, ObjectRead(key, [(0, 0)], None, version), left(), False, fail_fast, None
                )
                raise Miss("the version asked for has been replaced")
        while True:
            try:
                report = announce if on_progress else None
                request = ObjectRead(key, [(0, info.size)], destination, info.version)
                filled = yield from _read_ranges(client, request, left(), accept_expired, fail_fast, report)
                return filled if into is None else into
            except (Miss, ValueError):  # The destination may be too small only for a version that has gone.
                if version is not None or announced:
                    raise
                tried, info = info, (yield from stat(client, key, left(), fail_fast=fail_fast))
                if info.version == tried.version:
                    raise
    except Closed:  # The call had begun by then, so it was no bad input.
        raise Unavailable("this connection was closed during the read") from None


def read_many(
    client: _native.Caller,
    objects: Iterable[ObjectRead],
    *,
    timeout: float = 5.0,
    accept_expired: bool = False,
    fail_fast: bool = False,
    on_progress: Callable[[int, int], object] | None = None,
) -> Operation[list[Buffers]]:
    """Reads from several objects at once, all or nothing, and returns each one's `into`.

    `on_progress(i, n)` says that the first n bytes of `objects[i].into` are verified and final.
    """
    arguments = (objects, accept_expired, fail_fast, on_progress is not None)
    call = client.read(*arguments, timeout, False) or (
        yield from _start_large(client.read, arguments, timeout)
    )
    yield Wait(call, True, on_progress)
    return call.result()


def view(
    client: _native.Caller,
    key: Key,
    ranges: Ranges,
    *,
    timeout: float = 5.0,
    version: str | None = None,
    accept_expired: bool = False,
    fail_fast: bool = False,
) -> Operation[View]:
    """Verifies `ranges` where they lie, in the memory of this host's node, and holds them until released.

    The ranges ascend and do not overlap. The options are as for `read`. Use `read` instead after
    `Unavailable`, which comes at once if this host has no replica or shares no memory, and after `Busy`: a
    client may have 1,024 views, of objects that fill a quarter of the node.
    """
    arguments = (key, ranges, version, accept_expired, fail_fast)
    call = client.view(*arguments, timeout, False) or (
        yield from _start_large(client.view, arguments, timeout)
    )
    yield Wait(call)
    return View(call.result())


def stat(
    client: _native.Caller,
    key: Key,
    timeout: float = 5.0,
    *,
    cached: bool = False,
    accept_expired: bool = False,
    fail_fast: bool = False,
) -> Operation[ObjectInfo]:
    """Describes an object, or raises `Miss`.

    `accept_expired` and `fail_fast` are as for `read`. With the first, any cached placement saves the lookup.
    `cached` has no effect, since a cache cannot know of a remove.
    """
    (answer,) = yield from stat_each(
        client, [key], timeout, cached=cached, accept_expired=accept_expired, fail_fast=fail_fast
    )
    if isinstance(answer, Exception):
        raise answer
    return answer


def contains(client: _native.Caller, key: Key, timeout: float = 5.0) -> Operation[bool]:
    """Whether the object exists. If the pool cannot say, this raises as `stat` does."""
    return (yield from stat_many(client, [key], timeout)) != [None]


def stat_many(
    client: _native.Caller,
    keys: Iterable[Key],
    timeout: float = 5.0,
    *,
    cached: bool = False,
    accept_expired: bool = False,
    fail_fast: bool = False,
) -> Operation[list[ObjectInfo | None]]:
    """Like `stat`, for up to 65,536 keys, with None for each miss. Any other failure is raised."""
    answers = yield from stat_each(
        client, keys, timeout, cached=cached, accept_expired=accept_expired, fail_fast=fail_fast
    )
    if not set(map(type, answers)) <= {ObjectInfo, Miss}:
        raise next(answer for answer in answers if type(answer) not in (ObjectInfo, Miss))  # type: ignore[misc]
    return [answer if type(answer) is ObjectInfo else None for answer in answers]


def stat_each(
    client: _native.Caller,
    keys: Iterable[Key],
    timeout: float = 5.0,
    *,
    cached: bool = False,
    accept_expired: bool = False,
    fail_fast: bool = False,
) -> Operation[list[ObjectInfo | Error]]:
    """Like `stat_many`, but a key's failure, a `Miss` too, is returned in its place.

    Only if the time runs out while an iterator is still giving keys is `Timeout` raised.
    """
    return (yield from answers_for(client.stat, (keys, cached, accept_expired, fail_fast), timeout))


def answers_for(
    method: "Callable[..., _native.Call[tuple[list[T | Error], int]] | None]",
    arguments: tuple[Any, ...],
    timeout: float,
) -> Operation[list[T | Error]]:
    """Makes a call that has an answer for each key of its first argument, and hands them back in time."""
    began = time.monotonic()
    try:
        call = method(*arguments, timeout, False) or (yield from _start_large(method, arguments, timeout))
    except Timeout as late:
        if not isinstance(arguments[0], Sized):
            raise  # There is no telling how many answers are owed.
        return [late] * len(arguments[0])
    yield Wait(call)
    cutoff = max(began + timeout, time.monotonic()) + _HAND_BACK_FOR
    answers, left = call.result()
    while left and time.monotonic() < cutoff:
        yield Wait(call)  # It has ended, so this only gives an event loop a turn.
        more, left = call.result()
        answers += more
    if left:
        answers += [Timeout("the call's time ran out while its answers were being handed back")] * left
    return answers


def remove(client: _native.Caller, key: Key, timeout: float = 15.0) -> Operation[bool]:
    """True if the object was there. Either way, no read that starts afterwards returns it.

    This can take 11 s, a lease and its margin, if one of its holders is silent.
    """
    call = client.remove(key, timeout)
    yield Wait(call)
    return call.result()


def list_keys(
    client: _native.Caller, prefix: Key, cursor: bytes, timeout: float
) -> Operation[tuple[list[Key], bytes]]:
    call = client.list_keys(prefix, cursor, timeout)
    yield Wait(call)
    return call.result()


def clear(
    client: _native.Caller,
    *,
    prefix: Key | None = None,
    timeout: float = 600.0,
    on_progress: Callable[[int], object] | None = None,
) -> Operation[int]:
    """Removes every object of this connection's namespace, or those with `prefix`, and says how many.

    Once it has returned, none that was put before the call can be read. Puts may go on meanwhile. It waits
    for a silent holder as `remove` does. `on_progress(n)` says that n objects have been removed so far.

    After a failure, any of the objects may be gone, or go later: call it again. Ctrl-C and a cancellation
    are such failures. No put that begins afterwards is harmed.
    """
    call = client.clear(prefix, timeout)
    # Python looks for Ctrl-C whenever there is progress to report.
    yield Wait(call, on_progress=_for_one_object(on_progress or (lambda _count: None)))
    return call.result()


def drain(client: _native.Caller, node: str, timeout: float = 3600.0) -> Operation[None]:
    """Moves every replica off the node at that address, so that it can be stopped with no loss.

    The node takes nothing new until it restarts or `cancel_drain` is called, even after a `Timeout`.
    `status` shows the progress. Raises `Unavailable` if the replicas have nowhere to go.
    """
    call = client.drain(node, timeout, False)
    yield Wait(call)
    call.result()


def cancel_drain(client: _native.Caller, node: str, timeout: float = 15.0) -> Operation[None]:
    """Puts a draining or drained node back in service."""
    call = client.drain(node, timeout, True)
    yield Wait(call)
    call.result()


def set_quota(
    client: _native.Caller, namespace: str, size: int | None, *, timeout: float = 15.0
) -> Operation[None]:
    """Limits the bytes of memory that all the namespace's replicas take. None takes the limit away.

    Past it, the namespace's least recently used objects are evicted. It needs an admin's token.
    """
    call = client.set_quota(checked_namespace(namespace), size, timeout)
    yield Wait(call)
    call.result()
