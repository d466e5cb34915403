"""Watches the files in which tensors lie. A write to one changes them, with no call to the engine."""

import contextlib
import ctypes
import os
import pathlib
import select
import weakref
from collections.abc import Collection

_IN_MODIFY = 2


class MappedFiles:
    def __init__(self) -> None:
        self._files: dict[str, tuple[int, tuple[int, int]]] = {}
        self._writes = -1  # An inotify instance. It is never read, so that every thread sees a write.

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
                    self._hear_of_writes(file)

    def changed(self) -> str | None:
        for path, (file, seen) in self._files.items():
            if _last_write(file) != seen:
                return path
        return " or ".join(self._files) if self._writes >= 0 and _is_readable(self._writes) else None

    def _hear_of_writes(self, file: int) -> None:
        """A writer may put the file's time back, as `cp -p` does. If Linux refuses, that time must do."""
        libc = ctypes.CDLL(None)
        if self._writes < 0:
            self._writes = libc.inotify_init1(os.O_CLOEXEC)
            if self._writes < 0:
                return
            weakref.finalize(self, os.close, self._writes)
        libc.inotify_add_watch(self._writes, b"/proc/self/fd/%d" % file, _IN_MODIFY)


def _is_readable(file: int) -> bool:
    poll = select.poll()
    poll.register(file, select.POLLIN)
    return bool(poll.poll(0))


def _last_write(file: int) -> tuple[int, int]:
    try:
        status = os.stat(file)
    except OSError:  # Its file server has forgotten it.
        return -1, -1
    return status.st_size, status.st_mtime_ns
