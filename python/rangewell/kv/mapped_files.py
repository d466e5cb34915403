"""Watches the files that this process has mapped. A write to one changes every tensor that lies in it."""

import os
import pathlib
from collections.abc import Iterable


class MappedFiles:
    def __init__(self) -> None:
        self._stamps: dict[str, tuple[int, int] | None] = {}

    def watch(self, files: Iterable[pathlib.Path]) -> None:
        """Those of them that are mapped now. Any other has been copied, and may change freely."""
        maps = [line.split(maxsplit=5) for line in pathlib.Path("/proc/self/maps").read_bytes().splitlines()]
        # Either can mislead: a file may have several names, and an overlay shows another inode.
        inodes, names = {int(fields[4]) for fields in maps}, {os.fsdecode(fields[-1]) for fields in maps}
        for path in map(os.path.realpath, files):
            if (stamp := _stamp_of(path)) and (stamp[0] in inodes or path in names):
                self._stamps = {path: stamp, **self._stamps}  # Another thread may be reading the old table.

    def changed(self) -> str | None:
        """One that has been renamed or deleted counts too, since a write before that would leave no trace."""
        return next((path for path, stamp in self._stamps.items() if _stamp_of(path) != stamp), None)


def _stamp_of(path: str) -> tuple[int, int] | None:
    try:
        status = os.stat(path)
    except OSError:
        return None
    return status.st_ino, status.st_ctime_ns
