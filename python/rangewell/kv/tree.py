"""The prefix tree that the pool's keys form. No I/O.

An object holds a run of blocks. Its key names the first, and its attributes list the ids of all. A prompt
follows an object for as long as their ids agree, then goes on at the object keyed by its own next block.
"""

import collections
import dataclasses
import threading
from collections.abc import Sequence

from rangewell.kv.layout import Layout
from rangewell.kv.prompt import ID_BYTES, Prompt


@dataclasses.dataclass(frozen=True)
class Piece:
    """Blocks [start, stop) of a prompt, which are the first blocks of one version of one object."""

    key: str
    version: str
    object_blocks: int
    start: int
    stop: int


@dataclasses.dataclass(frozen=True)
class Match:
    """The prefix of a prompt that the pool held when it was asked. It can be pickled for another process."""

    layout: Layout
    prompt: Prompt
    pieces: tuple[Piece, ...]
    first_block: int = 0  # The match says nothing of the blocks before this one.

    @property
    def blocks(self) -> int:
        return self.pieces[-1].stop if self.pieces else self.first_block

    @property
    def tokens(self) -> int:
        return self.blocks * self.layout.block_tokens


def shared_blocks(ids: Sequence[bytes], start: int, listed: bytes) -> int:
    """How far `ids[start:]` agrees with an object's list of ids."""
    # Ids are chained, so agreement at one block implies agreement at all before it.
    low, high = 0, min(len(ids) - start, len(listed) // ID_BYTES)
    while low < high:
        middle = (low + high) // 2
        if ids[start + middle] == listed[middle * ID_BYTES : (middle + 1) * ID_BYTES]:
            low = middle + 1
        else:
            high = middle
    return low


class Boundaries:
    """The id lists of objects seen lately, to guess which keys a match will need and ask for all at once.

    A wrong guess costs a lookup, and is then corrected. It never affects what matches.
    """

    def __init__(self, max_blocks: int) -> None:
        self._lock = threading.Lock()
        self._lists: collections.OrderedDict[bytes, bytes] = collections.OrderedDict()
        self._room = max_blocks * ID_BYTES

    def guess(self, ids: Sequence[bytes], start: int) -> list[int]:
        """The blocks, from `start` on, at which objects should begin, and the first at which none should."""
        starts = []
        with self._lock:
            while start < len(ids):
                starts.append(start)
                listed = self._lists.get(ids[start])
                if listed is None:
                    break
                start += shared_blocks(ids, start, listed)
        return starts

    def remember(self, listed: bytes) -> None:
        first = listed[:ID_BYTES]
        with self._lock:
            self._room += len(self._lists.pop(first, b"")) - len(listed)
            self._lists[first] = listed
            while self._room < 0:
                self._room += len(self._lists.popitem(last=False)[1])

    def forget(self, first: bytes) -> None:
        with self._lock:
            self._room += len(self._lists.pop(first, b""))
