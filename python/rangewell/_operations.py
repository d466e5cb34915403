"""What each method of a pool does, written once for threads and for asyncio.

An operation is a generator. It yields each native call that it has started, and is resumed when that call
has ended. How to wait in between is all that `Pool` and `AsyncPool` differ in.
"""

import time
from collections.abc import Callable, Generator, Iterable
from typing import Any, NamedTuple, TypeAlias, TypeVar

from rangewell import _native
from rangewell._errors import Error, Miss
from rangewell._types import Buffers, Key, ObjectInfo, ObjectRead, Ranges

T = TypeVar("T")


class Wait(NamedTuple):
    call: "_native.Call[Any]"
    uses_callers_memory: bool = False
    on_progress: Callable[[int, int], object] | None = None

    def report_progress(self) -> None:
        if self.on_progress is not None:
            for index, count in self.call.take_progress():
                self.on_progress(index, count)


Operation: TypeAlias = Generator[Wait, None, T]


def _for_one_object(on_progress: Callable[[int], object] | None) -> Callable[[int, int], object] | None:
    return None if on_progress is None else lambda _index, count: on_progress(count)


def put(
    client: _native.Client,
    key: Key,
    data: Buffers,
    timeout: float,
    replicas: int | None,
    attributes: bytes,
    on_progress: Callable[[int], object] | None,
) -> Operation[bool]:
    call = client.put(key, data, timeout, replicas, attributes, on_progress is not None)
    yield Wait(call, True, _for_one_object(on_progress))
    return call.result()


def read(
    client: _native.Client,
    key: Key,
    ranges: Ranges | None,
    into: Buffers | None,
    timeout: float,
    version: str | None,
    accept_expired: bool,
    on_progress: Callable[[int], object] | None,
) -> Operation[Buffers]:
    if ranges is None:
        return (yield from _read_whole(client, key, into, timeout, version, accept_expired, on_progress))
    call = client.read([(key, ranges, into, version)], timeout, accept_expired, on_progress is not None)
    yield Wait(call, into is not None, _for_one_object(on_progress))
    return call.result()[0]


def _read_whole(
    client: _native.Client,
    key: Key,
    into: Buffers | None,
    timeout: float,
    version: str | None,
    accept_expired: bool,
    on_progress: Callable[[int], object] | None,
) -> Operation[Buffers]:
    """A size belongs to one version, so the read names it, and starts over if the key has another by then."""
    deadline = time.monotonic() + timeout
    announced = False

    def announce(count: int) -> None:
        nonlocal announced
        announced = True
        if on_progress is not None:
            on_progress(count)

    def left() -> float:
        return max(0.0, deadline - time.monotonic())

    info = yield from stat(client, key, timeout, True, accept_expired)
    if version is not None and version != info.version:
        info = yield from stat(client, key, left(), False, accept_expired)
    while True:
        try:
            wanted = version or info.version
            report = announce if on_progress else None
            return (
                yield from read(client, key, [(0, info.size)], into, left(), wanted, accept_expired, report)
            )
        except Miss:
            if version is not None or announced:
                raise
            info = yield from stat(client, key, left(), False, accept_expired)
            if info.version == wanted:
                raise


def read_many(
    client: _native.Client,
    objects: Iterable[ObjectRead],
    timeout: float,
    accept_expired: bool,
    on_progress: Callable[[int, int], object] | None,
) -> Operation[list[Buffers]]:
    call = client.read(objects, timeout, accept_expired, on_progress is not None)
    yield Wait(call, True, on_progress)
    return call.result()


def stat(
    client: _native.Client, key: Key, timeout: float, cached: bool, accept_expired: bool
) -> Operation[ObjectInfo]:
    call = client.stat([key], timeout, cached, accept_expired)
    yield Wait(call)
    (answer,) = call.result()
    if isinstance(answer, Exception):
        raise answer
    return answer


def stat_many(
    client: _native.Client, keys: Iterable[Key], timeout: float, cached: bool, accept_expired: bool
) -> Operation[list[ObjectInfo | None]]:
    answers = yield from stat_each(client, keys, timeout, cached, accept_expired)
    for answer in answers:
        if isinstance(answer, Exception) and not isinstance(answer, Miss):
            raise answer
    return [answer if isinstance(answer, ObjectInfo) else None for answer in answers]


def stat_each(
    client: _native.Client, keys: Iterable[Key], timeout: float, cached: bool, accept_expired: bool
) -> Operation[list[ObjectInfo | Error]]:
    call = client.stat(keys, timeout, cached, accept_expired)
    yield Wait(call)
    answers: list[ObjectInfo | Error] = []
    for answer in call.result():
        if not isinstance(answer, ObjectInfo | Error):
            raise answer
        answers.append(answer)
    return answers


def remove(client: _native.Client, key: Key, timeout: float) -> Operation[bool]:
    call = client.remove(key, timeout)
    yield Wait(call)
    return call.result()
