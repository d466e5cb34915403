"""Watches the files in which tensors lie. A write to one changes them, with no call to the engine."""

import contextlib
import os
import pathlib
import weakref
from collections.abc import Collection


class MappedFiles:
    def __init__(self) -> None:
        self._files: dict[str, tuple[int, tuple[int, int]]] = {}

    def watch(self, addresses: Collection[int]) -> None:
        """The files that are mapped at any of these. Renaming or deleting one later is harmless."""
        for line in pathlib.Path("/proc/self/maps").read_bytes().splitlines():
            span, rights, _, _, inode, *name = line.split(maxsplit=5)
            start, stop = (int(edge, 16) for edge in span.split(b"-"))
            # The engine itself writes to memory that it shares, such as a GPU driver's.
            if int(inode) and rights != b"rw-s" and any(start <= address < stop for address in addresses):
                with contextlib.suppress(FileNotFoundError):
                    file = os.open(name[0], os.O_PATH)
                    weakref.finalize(self, os.close, file)
                    # Another thread may be reading the old table.
                    self._files = {os.fsdecode(name[0]): (file, _last_write(file)), **self._files}

    def changed(self) -> str | None:
        return next((path for path, (file, seen) in self._files.items() if _last_write(file) != seen), None)


def _last_write(file: int) -> tuple[int, int]:
    try:
        status = os.stat(file)
    except OSError:  # Its file server has forgotten it.
        return -1, -1
    return status.st_size, status.st_mtime_ns
