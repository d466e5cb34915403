"""What a full node must still have, by the calls that clients made and the sizes that it was given.

Nothing here reads a replica log, so no reason that a node gives for an eviction excuses it.
"""

import dataclasses
import itertools
from collections.abc import Iterator

import numpy as np

from contents import KIB, MIB
from history import NEVER, REFUSED, History, Op, Version, merged

LRU_SHARE = 3 / 4  # Of a drive, which keeps what an LRU cache of that size would.
CRASH_BLUR = 3 / 16  # Of a drive, by which a crash may disturb the order of uses.
SAVED_AHEAD = 1 / 8  # Of memory.
SMALLEST_SAVED = 4 * KIB
PADDING = 8 * KIB  # The most that an object's header and its last block add on a drive.
LABELLED = 2.0  # After a save, until a crash may not undo it. The documents say a second.
PATIENCE = 2.0  # For how long in all puts wait for the drives, before they evict what is unsaved.
WAITED = 0.05  # A put that took longer may have been waiting for a drive.
STOPPED = 1.0  # After its last read, until an object is certainly no longer read twice a second.


def _bytes(size: str) -> int:
    return int(size[:-3]) * {"MiB": MIB, "GiB": 1024 * MIB}[size[-3:]]


@dataclasses.dataclass
class Stay:
    """What clients saw of an acknowledged version, up to its first miss."""

    version: Version
    uses: list[Op]  # Its put, and the reads that got bytes.
    tries: list[Op]  # Its put, and every read. One that failed may have been a use too.
    found: Op  # The last call that found it.
    miss: Op | None = None

    @property
    def last(self) -> Op:
        return self.miss or self.found


def stays(history: History) -> Iterator[Stay]:
    """Of the keys that were put once, until a user may have ended them. A miss during a fault proves nothing.

    After a crash, misses wait for a lease. So one dates from when the key became unavailable, if it stayed so.
    """
    for key, versions in history.versions_of_key.items():
        if len(versions) != 1 or versions[0].put.outcome != "ok":
            continue
        version = versions[0]
        stay = Stay(version, [version.put], [version.put], version.put)
        absent = None
        for op in sorted(history.by_key[key], key=lambda op: op.start):
            if op.end > history.first_remove.get(key, NEVER) or history.given_up(version, op.end):
                break
            stay.tries += [op] * (op.op in ("read", "view"))
            if op.start < version.born:
                continue
            stay.uses += [op] * op.got_bytes
            if op.outcome == "ok":
                stay.found, absent = op, None
            elif op.outcome in ("miss", "unavailable") and (op.objects == 1 or op.op != "read") and op.named is None:
                if history.faults_during(op.start, op.end) or "fail_fast" in op.options and op.outcome != "miss":
                    continue
                absent = absent or op
                if op.outcome == "miss":
                    stay.miss = absent
                    break
        yield stay


class Drives:
    """The pool's drives, at their worst: as if every object went to the same one."""

    def __init__(self, history: History) -> None:
        self._history = history
        self._memory, self._drive = _bytes(history.shape["memory"]), _bytes(history.shape["disk"])
        puts = [version.put for version in history.versions.values() if version.put.outcome not in REFUSED]
        first_read: dict[str, float] = {}
        for op in history.ops:
            if op.op in ("read", "view") and op.outcome != "miss":
                first_read[op.key] = min(op.start, first_read.get(op.key, NEVER))
        self._start, self._end, self._size, self._timeout = (
            np.array([getattr(put, field) for put in puts], float) for field in ("start", "end", "size", "timeout")
        )
        self._stored = np.array([put.outcome == "ok" for put in puts], bool)
        self._first_read = np.array([first_read.get(put.key, NEVER) for put in puts], float)

    def rivals(self, start: float, end: float) -> int:
        """The bytes that a drive may rank above an object which was last used at `start`."""
        ahead = (self._start < end) & ((self._end > start) | (self._first_read < end))
        return int((self._size + PADDING) @ ahead + SAVED_AHEAD * self._memory)

    def outgrew_memory(self, start: float, end: float) -> bool:
        """Whether a lone node's memory cannot have held an unused object through that time."""
        return bool(self._size @ (self._stored & (self._start > start) & (self._end < end)) >= self._memory)

    def fell_behind(self, start: float, end: float) -> bool:
        """Whether puts waited for so long that they were free to evict what was unsaved."""
        during = (self._start < end) & (self._end > start)
        took = self._end - self._start
        slow = during & (took > WAITED)
        waits = merged(zip(self._start[slow], self._end[slow]), 0)
        return bool((during & (took >= self._timeout / 2)).any() or sum(b - a for a, b in waits) >= PATIENCE)

    def saved_by(self, stay: Stay, at: float) -> bool:
        """Whether it had left a lone node's memory by then. So it was on a drive, or already lost."""
        first_read = min((op.start for op in stay.tries[1:]), default=NEVER)
        return self._history.shape["nodes"] == 1 and self.outgrew_memory(stay.version.born, min(first_read, at))

    def must_keep(self, stay: Stay) -> bool:
        """Whether each of its uses, and then its last call, came before an LRU cache would have let it go."""
        put, shape = stay.version.put, self._history.shape
        faults = self._history.faults_during(0, stay.last.end)
        if not SMALLEST_SAVED <= put.size <= self._drive / 4:
            return False
        if any(fault.action != "kill" or shape["nodes"] > 1 for fault in faults):
            return False
        if any(fault.end > put.start and not self.saved_by(stay, fault.start - LABELLED) for fault in faults):
            return False
        room = self._drive * (LRU_SHARE - CRASH_BLUR * bool(faults))
        gaps = itertools.pairwise([*stay.uses, stay.last])
        return all(self.rivals(use.start, then.end) <= room for use, then in gaps)

    def may_have_gone_unsaved(self, stay: Stay) -> bool:
        """Whether the drives fell behind while it may have been only in memory."""
        on_drive = any(self.saved_by(stay, use.start) for use in stay.uses[1:2])
        return not on_drive and self.fell_behind(stay.version.put.start, stay.last.end)


def outlived_by(stay: Stay, others: list[Stay]) -> Stay | None:
    """One that was still there after it had gone, though nobody had used that one since well before its last use."""
    used, gone = stay.uses[-1].start, stay.last.end
    for other in others:
        idle = all(op.end < used - STOPPED or op.start > gone for op in other.tries)
        if idle and other.version.born < used and other.found.start > gone:
            return other
    return None
