"""Names an engine's weights at its start, and keeps the engine from the pool once that name may be wrong.

An engine whose weights have changed does not get a new name. Its own cache and its running requests still
hold state from the old weights, and nothing tells us which of its pages those are.
"""

import concurrent.futures
import dataclasses
import json
import logging
import math
import os
import pathlib
import re
import stat
import time
from collections.abc import Collection, Iterator

from blake3 import blake3  # Both engines depend on it, and it is several times as fast as SHA-256.

from rangewell.kv import carried_code, hub, remote_code
from rangewell.kv.mapped_files import MappedFiles

# The loaders that read the model's own files. Others copy from a running engine, a daemon or a cache.
_FILE_LOADERS = """auto hf safetensors fastsafetensors instanttensor pt mistral gguf bitsandbytes layered
    sharded_state runai_streamer runai_streamer_sharded"""
_WEIGHTS = (".safetensors", ".bin", ".pt", ".pth", ".gguf")
# A model may bring its own code, scales, and settings such as those for preparing its images.
_BESIDE_WEIGHTS = (".py", ".json", ".yaml", ".npy", ".npz", ".ckpt", ".onnx")
_ONLY_FOR_TEXT = ("tokenizer", "generation_config.")  # State depends on the tokens, however they came about.
_HUB_NAME = re.compile(r"([\w.-]{1,96}/)?[\w.-]{1,96}", re.ASCII)
_GGUF_SHARD = re.compile(r"(.*)-\d{5}-of-(\d{5})\.gguf", re.ASCII)
_HASHING_THREADS = 16


@dataclasses.dataclass
class _Processor:
    """The files that say how a model's images are prepared."""

    folder: pathlib.Path
    settings: dict[str, tuple[int, ...]]
    is_download: bool
    branch: pathlib.Path | None  # Where the hub's cache says which commit is meant, if that can change.


class Weights:
    """While `trusted` is false, nothing may be loaded or saved. It never becomes true again."""

    def __init__(self, log: logging.Logger) -> None:
        self._trusted = True
        self._log = log
        self._read: dict[tuple[int, ...], str] = {}  # Several settings may lead to one file.
        self._processor: _Processor | None = None
        self._mapped = MappedFiles()

    @property
    def trusted(self) -> bool:
        if self._trusted and (changed := self._mapped.changed()):
            self.distrust(f"{changed} has changed, and the engine uses its bytes in place")
        return self._trusted

    def distrust(self, reason: str) -> None:
        if self._trusted:
            self._trusted = False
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
            places = [path] if path.exists() else self._snapshots(model, revision or "main", download_dir)
            if any(name.endswith(_WEIGHTS) for place in places for name in _files_at(place)):
                digest = "+".join(map(self._digest, places))
                return digest if places == [path] else f"{model}@{places[0].name}+{digest}"
        if not model_id:
            raise ValueError(
                f"Rangewell can't read the weights of {model} (load format {loader}) to name them. Set "
                '"model_id" to a name for exactly these weights, and never use that name for others'
            )
        return model_id

    def contents(self, setting: str) -> str | None:
        """Names what a setting's value leads to, if that is a file, a folder or a download from the hub."""
        if not any(map(str.isalnum, setting)):  # "", "." and "/" are likelier to be separators than folders.
            return None
        if os.path.exists(setting):
            return self._digest(path) if _files_at(path := pathlib.Path(setting)) else None
        snapshots = self._snapshots(setting, "main", None) if _HUB_NAME.fullmatch(setting) else []
        return f"{snapshots[0].name}+{self._digest(snapshots[0])}" if snapshots else None

    def remote_code(self, config: object) -> str:
        """Names the code that came with the model and `config`. Call this once the model is loaded."""
        try:
            files = remote_code.imported_files()
        except OSError as error:
            raise ValueError(
                f"Rangewell must read the model's code to name it, but can't: {error}"
            ) from error
        digests = sorted(zip((file.name for file in files), self._digests(files), strict=True))
        self._distrust_if_replaced([file for file, unchanged in files.items() if not unchanged])
        everything = digests, remote_code.commits_of(config), carried_code.describe(config)
        return blake3(repr(everything).encode()).hexdigest()

    def processor_has_code_from_hub(self) -> bool:
        """transformers runs its own copy of such code, which `watch_processor` does not see."""
        if (found := self._processor) is None:
            return False
        files = [found.folder / name for name in found.settings]
        has_own = found.is_download and any(file.suffix == ".py" for file in files)
        return has_own or any(map(remote_code.is_borrowed_by, files))

    def watch_processor(self, model: str, since: float, revision: str | None = None) -> bool:
        """Another process reads what prepares a model's images, at any time after `since`.

        False if those files are not to be found.
        """
        folder, revision, branch = pathlib.Path(model).absolute(), revision or "main", None
        if is_download := not folder.exists():
            if (commit := self._commit_of(model, revision, None, since)) is None:
                return False
            folder = hub.folder_of(model) / "snapshots" / commit
            branch = None if commit == revision else hub.folder_of(model) / "refs" / revision
        if (settings := _settings_in(folder)) is None:
            return False
        self._processor = _Processor(folder, settings, is_download, branch)
        if folder.stat().st_mtime > since:
            self._distrust_new_entries(folder)
        self._distrust_if_replaced([folder / name for name in settings], since)
        return True

    def check_processor(self) -> None:
        if self.trusted and (processor := self._processor) and not self._is_unchanged(processor):
            self.distrust(f"a file in {processor.folder} has changed, and the engine may have read it again")

    def _is_unchanged(self, processor: _Processor) -> bool:
        try:
            moved = processor.branch and processor.branch.read_text() != processor.folder.name
        except OSError:
            return False
        return not moved and _settings_in(processor.folder) == processor.settings

    def _digest(self, path: pathlib.Path) -> str:
        files = _files_at(path)
        digests = sorted(zip(files, self._digests(files.values()), strict=True))
        # A file that the engine read may have gone since, and leaves no other trace.
        for folder, _ in _folders_at(path):
            if os.stat(folder).st_mtime > _process_start():
                self._distrust_new_entries(folder)
        self._distrust_if_replaced(list(files.values()))
        return blake3(repr(digests).encode()).hexdigest()

    def _distrust_new_entries(self, folder: str | pathlib.Path) -> None:
        self.distrust(
            f"a file came or went in {folder} while the engine was starting "
            "(a model must be downloaded before its engine starts)"
        )

    def _digests(self, files: Collection[pathlib.Path]) -> list[str]:
        self._mapped.watch(files)
        with concurrent.futures.ThreadPoolExecutor(_HASHING_THREADS) as threads:
            return list(threads.map(self._digest_once, files))

    def _digest_once(self, path: pathlib.Path) -> str:
        try:
            status = path.stat()
            key = status.st_dev, status.st_ino, status.st_size, status.st_ctime_ns
            if key not in self._read:
                self._read[key] = _digest_file(path)
        except OSError as error:
            raise ValueError(f"Rangewell must read {path} to name the model, but can't: {error}") from error
        return self._read[key]

    def _snapshots(self, model: str, revision: str, download_dir: str | None) -> list[pathlib.Path]:
        """The folders of a model from Hugging Face's hub. That in `download_dir` is only for the weights.

        They are named and watched like any other. A commit alone says nothing: users edit these files and
        move their links, and a download that undoes an edit leaves just what a first download does.
        """
        if (commit := self._commit_of(model, revision, download_dir)) is None:
            return []
        caches = [None, download_dir] if download_dir else [None]
        return [hub.folder_of(model, cache) / "snapshots" / commit for cache in caches]

    def _commit_of(
        self, model: str, revision: str, download_dir: str | None, since: float = math.inf
    ) -> str | None:
        """The commit that was downloaded for a branch or tag."""
        if hub.is_commit(revision):
            return revision
        ref = hub.folder_of(model, download_dir) / "refs" / revision
        if not os.path.isfile(ref):
            return None
        commit = ref.read_text()
        self._distrust_if_replaced([ref], since)
        return commit

    def _distrust_if_replaced(self, files: list[pathlib.Path], since: float = math.inf) -> None:
        """The engine read these files some time before we did, and may have found something else in them."""
        began = min(since, _process_start())
        for path in {path for file in files for path in _way_to(file.absolute())}:
            status = path.lstat()
            # A new entry in a folder, which is harmless, sets both of its times. Moving it sets only one, but
            # an entry made afterwards hides that. So the folder needs an unchanged parent too.
            unmoved = stat.S_ISDIR(status.st_mode) and status.st_ctime_ns == status.st_mtime_ns
            if path.parent.stat().st_mtime > began and not os.path.ismount(path):
                unmoved = False
            if status.st_ctime > began and not unmoved:
                self.distrust(f"{path} changed while the engine was starting")


def _files_at(path: pathlib.Path) -> dict[str, pathlib.Path]:
    """A file itself, or all that an engine may read of a folder and those below it, by their names there."""
    if path.is_file():
        names = [path.name]
        if shard := _GGUF_SHARD.fullmatch(path.name):  # One shard stands for them all.
            names += [f"{shard[1]}-{n + 1:05}-of-{shard[2]}.gguf" for n in range(int(shard[2]))]
        return {name: path.with_name(name) for name in names}
    files = {}
    for folder, names in _folders_at(path):
        for file in (pathlib.Path(folder, name) for name in names):
            wanted = file.name.endswith(_WEIGHTS + _BESIDE_WEIGHTS)
            if (
                wanted
                and not (file.suffix == ".json" and file.name.startswith(_ONLY_FOR_TEXT))
                and file.is_file()
            ):
                files[str(file.relative_to(path))] = file
    for name, index in list(files.items()):
        if name.endswith(".index.json"):
            shards = {os.path.join(os.path.dirname(name), shard) for shard in _shards_in(index)}
            files |= {shard: path / shard for shard in sorted(shards) if (path / shard).is_file()}
    return files


def _shards_in(index: pathlib.Path) -> list[str]:
    """They may have any names, and lie outside the model's folder."""
    try:
        return list(map(str, json.loads(index.read_bytes())["weight_map"].values()))
    except (OSError, ValueError, LookupError, TypeError, AttributeError):
        return []  # No engine can use it either.


def _folders_at(path: pathlib.Path) -> Iterator[tuple[str, list[str]]]:
    """A folder and those below it, each with the names of its files."""
    seen = set()
    for folder, below, names in os.walk(path, followlinks=True):
        seen.add(os.path.realpath(folder))  # Links may go in a circle.
        # Hidden folders have git's and the hub's own records, which differ from one download to the next.
        # Python writes its own as it imports a model's code.
        below[:] = sorted(
            b
            for b in below
            if b[0] != "." and b != "__pycache__" and os.path.realpath(f"{folder}/{b}") not in seen
        )
        yield folder, names


def _settings_in(folder: pathlib.Path) -> dict[str, tuple[int, ...]] | None:
    """What tells each file of settings or code in the folder from any other, and from its own past."""
    try:
        names = [name for name in os.listdir(folder) if name.endswith((".json", ".py", ".yaml"))]
        names = [name for name in names if (folder / name).exists()]
        found = {name: (folder / name).stat() for name in names if not name.startswith(_ONLY_FOR_TEXT)}
    except OSError:
        return None
    return {name: (status.st_ino, status.st_ctime_ns) for name, status in found.items()}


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
