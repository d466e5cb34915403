"""Lets a destination be taken in for several tries, though its `Pieces` may be good for one pass only."""

import itertools
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from rangewell._types import Buffers, Pieces, Strided


class _Replay(list[Any]):
    """Gives the same items on every pass. It is a list only to be taken for one.

    Nothing is drawn before it is asked for, so the work is done under the deadline of the call that asks.
    """

    def __init__(self, items: Iterable[Any], keep: Callable[[Any], Any]) -> None:
        self._unread: Iterator[Any] = map(keep, items)

    def __iter__(self) -> Iterator[Any]:
        this_pass, self._unread = itertools.tee(self._unread)
        return this_pass


def replayable(into: Buffers) -> Buffers:
    """The same memory, in the same order."""
    return _Replay(into if isinstance(into, list | tuple) else [into], _keep_buffer)


def _keep_buffer(buffer: Buffers) -> Buffers:
    if type(buffer) is not Pieces or not isinstance(buffer.ranges, Iterable):
        return buffer
    if isinstance(buffer.ranges, Strided | memoryview) or hasattr(buffer.ranges, "__dlpack__"):
        return buffer
    return Pieces(buffer.buffer, _Replay(buffer.ranges, _keep_range))


def _keep_range(fields: Any) -> Any:
    """A range may be an iterator too, or a list that is filled again for the next."""
    return fields if type(fields) in (tuple, Strided) or not isinstance(fields, Iterable) else tuple(fields)
