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
    holders: tuple[str, ...] = dataclasses.field(default=(), compare=False)  # The nodes' addresses.
    page_bytes: int = dataclasses.field(default=0, compare=False)  # As stored: fewer if coded. See coding.py.


@dataclasses.dataclass(frozen=True)
class Match:
    """The prefix of a prompt that the pool held when it was asked. It can be pickled for another process."""

    layout: Layout
    prompt: Prompt
    pieces: tuple[Piece, ...]
    first_block: int = 0  # The match says nothing of the blocks before this one.
    reason: str = dataclasses.field(default="", compare=False)  # Why it ends early: see reasons.py.

    @property
    def blocks(self) -> int:
        return self.pieces[-1].stop if self.pieces else self.first_block

    @property
    def tokens(self) -> int:
        return self.blocks * self.layout.block_tokens

    @property
    def missing_key(self) -> str:
        """The key at which the match ended, if the prompt goes on."""
        ids = self.prompt.ids
        return self.layout.key(ids[self.blocks], self.prompt.key_prefix) if self.blocks < len(ids) else ""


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


class LookAhead:
    """How many further blocks to ask for blindly, in a chain whose objects this process has not seen.

    Each object tells where the next begins, so following a chain takes a round trip for each. Where objects
    are short, it is quicker to ask whether one begins at every block, in windows that grow.
    """

    _AFTER_OBJECTS = 16  # Shorter chains are followed exactly, with no lookup wasted.
    _GROWTH = 4
    _MOST = 1024  # As many keys as one round trip takes.
    _LONGEST_MEAN = 32  # Asking for more keys than this costs about as much as a round trip.

    def __init__(self) -> None:
        self._objects = self._blocks = 0

    def found_unseen(self, blocks: int) -> None:
        self._objects += 1
        self._blocks += blocks

    def blocks(self) -> int:
        if self._objects < self._AFTER_OBJECTS or self._blocks > self._LONGEST_MEAN * self._objects:
            return 0
        return min(self._GROWTH * self._blocks, self._MOST)


def host_of(address: str) -> str:
    """Gives "10.0.0.1" for "10.0.0.1:7410", and "::1" for "[::1]:7410"."""
    return address.rpartition(":")[0].strip("[]")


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

    def remember(self, listed: bytes) -> bool:
        """Returns whether the object is news."""
        first = listed[:ID_BYTES]
        with self._lock:
            news = self._lists.get(first) != listed
            self._room += len(self._lists.pop(first, b"")) - len(listed)
            self._lists[first] = listed
            while self._room < 0:
                self._room += len(self._lists.popitem(last=False)[1])
        return news

    def forget(self, first: bytes) -> None:
        with self._lock:
            self._room += len(self._lists.pop(first, b""))
