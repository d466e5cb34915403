"""Names an engine's weights at its start, and keeps the engine from the pool once that name may be wrong.

An engine whose weights have changed does not get a new name. Its own cache and its running requests still
hold state from the old weights, and nothing tells us which of its pages those are.
"""

import concurrent.futures
import logging
import os
import pathlib
import re
import stat
import time
from collections.abc import Iterator

from blake3 import blake3  # Both engines depend on it, and it is several times as fast as SHA-256.

# The loaders that read the model's own files. Others copy from a running engine, a daemon or a cache.
_FILE_LOADERS = """auto hf safetensors fastsafetensors instanttensor pt mistral gguf bitsandbytes layered
    sharded_state runai_streamer runai_streamer_sharded"""
_WEIGHTS = (".safetensors", ".bin", ".pt", ".pth", ".gguf")
_BESIDE_WEIGHTS = (".py", ".index.json", "adapter_config.json")  # A model may bring its own code.
_HASHING_THREADS = 16


class Weights:
    """While `trusted` is false, nothing may be loaded or saved. It never becomes true again."""

    def __init__(self, log: logging.Logger) -> None:
        self.trusted = True
        self._log = log

    def distrust(self, reason: str) -> None:
        if self.trusted:
            self.trusted = False
            self._log.warning(
                "Rangewell has stopped using the pool, because %s. Restart the engine to use it again", reason
            )

    def name(
        self,
        model: str,
        *,
        model_id: str,
        revision: str | None = None,
        loader: str = "auto",
        download_dir: str | None = None,
    ) -> str:
        """Call this once the weights are loaded. A path is no name: it outlives a retraining."""
        if loader in _FILE_LOADERS.split():
            path = pathlib.Path(model)
            files = sorted(path.iterdir()) if path.is_dir() else [path] if path.exists() else []
            if any(file.name.endswith(_WEIGHTS) for file in files):
                return self._digest([f for f in files if f.name.endswith(_WEIGHTS + _BESIDE_WEIGHTS)])
            if not path.exists() and (commit := self._commit_of(model, revision or "main", download_dir)):
                return f"{model}@{commit}"
        if not model_id:
            raise ValueError(
                f"Rangewell can't read the weights of {model} (load format {loader}) to name them. Set "
                '"model_id" to a name for exactly these weights, and never use that name for others'
            )
        return model_id

    def _digest(self, files: list[pathlib.Path]) -> str:
        with concurrent.futures.ThreadPoolExecutor(_HASHING_THREADS) as threads:
            digests = [(f.name, d) for f, d in zip(files, threads.map(_digest_file, files), strict=True)]
        self._distrust_if_replaced(files)
        return blake3(repr(digests).encode()).hexdigest()

    def _commit_of(self, model: str, revision: str, download_dir: str | None) -> str | None:
        """For a model from Hugging Face's hub, the commit that was downloaded for a branch or tag."""
        if re.fullmatch("[0-9a-f]{40}", revision):
            return revision
        from huggingface_hub import constants

        folder = "models--" + model.replace("/", "--")
        ref = pathlib.Path(download_dir or constants.HF_HUB_CACHE, folder, "refs", revision)
        if not ref.is_file():
            return None
        commit = ref.read_text()
        self._distrust_if_replaced([ref])
        return commit

    def _distrust_if_replaced(self, files: list[pathlib.Path]) -> None:
        """The engine read these files some time before we did, and may have found something else in them."""
        began = _process_start()
        folders = {file.resolve().parent for file in files}
        for path in {path for file in files for path in _way_to(file.absolute())}:
            status = path.lstat()
            # A new entry in a folder, which is harmless, sets both of its times. Moving it sets only one, but
            # an entry made afterwards hides that. So the model's own folder needs an unchanged parent too.
            unmoved = stat.S_ISDIR(status.st_mode) and status.st_ctime_ns == status.st_mtime_ns
            if path in folders and path.parent.stat().st_mtime > began:
                unmoved = False
            if status.st_ctime > began and not unmoved:
                self.distrust(f"{path} changed while the engine was starting")


def _way_to(path: pathlib.Path) -> Iterator[pathlib.Path]:
    """Every folder, link and file that opening `path` passes through."""
    for step in (path, *path.parents):
        yield step.parent.resolve() / step.name
        if step.is_symlink():
            yield from _way_to(step.parent / step.readlink())


def _digest_file(path: pathlib.Path) -> str:
    digest = blake3()
    with path.open("rb") as file:
        while piece := file.read(1 << 20):
            digest.update(piece)
    return digest.hexdigest()


def _process_start() -> float:
    """As a `time.time()`."""
    ticks_since_boot = int(pathlib.Path("/proc/self/stat").read_text().rpartition(")")[2].split()[19])
    return time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) + ticks_since_boot / os.sysconf("SC_CLK_TCK")
