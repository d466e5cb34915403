"""Digests the files that a model's own code reads beside its checkpoint, such as an adapter that it merges.

No engine tells of those, so the two functions through which its models open files are wrapped meanwhile.
"""

import builtins
import contextlib
import os
import pathlib
import threading
from collections.abc import Callable, Iterable, Iterator
from typing import Any, TypeVar
from unittest import mock

import safetensors
import safetensors.torch

from rangewell.kv import file_digest

T = TypeVar("T")

_NAMES = (*file_digest.TENSOR_SUFFIXES, "adapter_config.json")


class SideFiles:
    def __init__(self) -> None:
        self.digests: set[str] = set()
        self._thread: int | None = None  # The one that is now running the model's code.

    @contextlib.contextmanager
    def noting(self) -> Iterator[None]:
        """Each file is read before and after, so one that is written meanwhile gives a name of its own."""
        paths: set[pathlib.Path] = set()

        def noted(open_file: Callable[..., Any]) -> Callable[..., Any]:
            def note_and_open(*arguments: Any, **options: Any) -> Any:
                path: Any = arguments[0] if arguments else options.get("filename", options.get("file"))
                if self._thread == threading.get_ident() and _is_side_file(path):
                    paths.add(pathlib.Path(path))
                    self.digests.add(file_digest.of_file(pathlib.Path(path)))
                return open_file(*arguments, **options)

            return note_and_open

        with (
            mock.patch.object(builtins, "open", noted(builtins.open)),
            mock.patch.object(safetensors, "safe_open", noted(safetensors.safe_open)),
            mock.patch.object(safetensors.torch, "safe_open", safetensors.safe_open),
            mock.patch.object(self, "_thread", threading.get_ident()),
        ):
            yield
        self.digests.update(map(file_digest.of_file, filter(os.path.isfile, paths)))

    def apart_from(self, checkpoint: Iterable[T]) -> Iterator[T]:
        """What the engine's loader opens to give these is named by its tensors, however they are stored."""
        items = iter(checkpoint)
        while True:
            thread, self._thread = self._thread, None
            try:
                item = next(items)
            except StopIteration:
                return
            finally:
                self._thread = thread
            yield item
            del item


def _is_side_file(path: Any) -> bool:
    return isinstance(path, str | pathlib.Path) and str(path).endswith(_NAMES) and os.path.isfile(path)
