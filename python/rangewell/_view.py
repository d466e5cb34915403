"""Bytes of an object that are used where they lie, in the memory of the node on this host."""

from typing import NamedTuple

from rangewell import _native
from rangewell._native import Mapping


class Span(NamedTuple):
    """Bytes that are adjacent in memory.

    Their `mapping` is a read-only part of the node's memory, with an `address` and a `size`, which stays in
    place while it is referred to. So it can be registered with a device once, for many views. When it is
    `retired`, unregister it and let it go, or its memory stays allocated.

    A span keeps its `view` from being collected. Its address means nothing once that has been released.
    """

    address: int
    length: int
    mapping: Mapping
    view: "View"


class View:
    """Verified bytes that do not change until `release`, or the end of a `with` block.

    That holds even if the object is removed, the node dies or the pool is closed. Afterwards the same
    addresses may show other objects. A forked child cannot use a view, and crashes if it reads its bytes.
    """

    def __init__(self, native: _native.View) -> None:
        self._native = native

    def __enter__(self) -> "View":
        return self

    def __exit__(self, *exception: object) -> None:
        self.release()

    @property
    def version(self) -> str:
        return self._native.version()

    def spans(self) -> list[Span]:
        """Joined, these are the bytes of the ranges."""
        return [Span(*span, self) for span in self._native.spans()]

    def buffers(self) -> list[memoryview]:
        """The spans, as read-only buffers.

        They, and arrays made from them, keep the view open until they are gone, even after `release`.
        """
        return [memoryview(each) for each in self._native.bytes()]

    def release(self) -> None:
        """Call this only when every copy from the addresses of its spans has finished."""
        self._native.release()
