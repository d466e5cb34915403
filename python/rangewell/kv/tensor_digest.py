"""Digests tensors as a model is given them.

That is the one moment at which they are the same for every engine. Before it they may be in any files or
stores, and after it they are split among ranks and packed for kernels, at times where Python can't see them.
"""

import concurrent.futures
import queue
import weakref
from collections.abc import Iterable, Iterator

import torch
from blake3 import blake3  # Both engines depend on it, and it is several times as fast as SHA-256.

_PIECE_BYTES = 2 << 20
_THREADS = 16

NamedTensors = Iterable[tuple[str, torch.Tensor]]


class TensorDigest:
    """Of one model. The order of the tensors, and so how they were split into files, makes no difference."""

    def __init__(self) -> None:
        self._threads = concurrent.futures.ThreadPoolExecutor(_THREADS, "rangewell-digest")
        self._entries: list[tuple[str, str]] = []
        # Other views of the tensors that the model has been given, and those that it has since let go of.
        self._lent: dict[int, tuple[str, str, torch.Tensor]] = {}
        self._returned: queue.SimpleQueue[int] = queue.SimpleQueue()

    def passing(self, tensors: NamedTensors, *, mapped: bool = True) -> Iterator[tuple[str, torch.Tensor]]:
        """A `mapped` tensor may lie in a file that someone is writing.

        It is read again when the model lets go of it, which is long after if it copies on other threads.
        """
        for name, tensor in tensors:
            while not self._returned.empty():
                self._add_if_changed(*self._lent.pop(self._returned.get()))
            if (digest := self.add(name, tensor)) and mapped and tensor.is_cpu:
                self._lent[len(self._entries)] = name, digest, tensor.data
                weakref.finalize(tensor, self._returned.put, len(self._entries))
            yield name, tensor

    def add(self, name: str, tensor: torch.Tensor) -> str:
        self._entries.append((name, self._digest_of(tensor)))
        return self._entries[-1][1]

    def finish(self) -> str:
        """Empty if there were no tensors, or if one could not be read."""
        while self._lent:
            self._add_if_changed(*self._lent.popitem()[1])
        self._threads.shutdown()
        if not self._entries or not all(digest for _, digest in self._entries):
            return ""
        return str(blake3(repr(sorted(self._entries, key=lambda entry: entry[0])).encode()).hexdigest())

    def _add_if_changed(self, name: str, digest: str, tensor: torch.Tensor) -> None:
        if (now := self._digest_of(tensor)) != digest:
            self._entries.append((name, now))

    def _digest_of(self, tensor: torch.Tensor) -> str:
        if not isinstance(tensor, torch.Tensor) or tensor.is_meta or hasattr(tensor, "__tensor_flatten__"):
            return ""
        data = tensor.data.cpu().contiguous().view(-1).view(torch.uint8).numpy()
        pieces = [data[at : at + _PIECE_BYTES] for at in range(0, len(data), _PIECE_BYTES)]
        digests = self._threads.map(_hash, pieces) if len(pieces) > 1 else map(_hash, pieces)
        return f"{tensor.dtype}{list(tensor.shape)}{_hash(b''.join(digests)).hex()}"


def _hash(data: bytes) -> bytes:
    return bytes(blake3(data).digest())
