"""Digests what a setting leads to, such as a file of scales or a folder of experts that a kernel reads."""

import concurrent.futures
import os
import pathlib

from blake3 import blake3

TENSOR_SUFFIXES = (".safetensors", ".bin", ".pt", ".pth", ".gguf", ".ckpt", ".npy", ".npz")
_SUFFIXES = (*TENSOR_SUFFIXES, ".json", ".yaml", ".py")
_THREADS = 16


def of_setting(value: str) -> str | None:
    """None if it leads to no file, and to no folder with a model's files in it."""
    if not any(map(str.isalnum, value)):  # "", "." and "/" are likelier to be separators than folders.
        return None
    files = [pathlib.Path(value)] if os.path.isfile(value) else _files_below(value)
    if not files:
        return None
    with concurrent.futures.ThreadPoolExecutor(_THREADS) as threads:
        names = (str(file.relative_to(value)) for file in files)
        digests = sorted(zip(names, threads.map(of_file, files), strict=True))
    return str(blake3(repr(digests).encode()).hexdigest())


def of_file(path: pathlib.Path) -> str:
    digest = blake3()
    try:
        with path.open("rb") as file:
            while piece := file.read(1 << 20):
                digest.update(piece)
    except OSError as error:
        raise ValueError(f"Rangewell must read {path} to name the model, but can't: {error}") from error
    return str(digest.hexdigest())


def _files_below(top: str) -> list[pathlib.Path]:
    files = []
    for folder, below, names in os.walk(top) if os.path.isdir(top) else ():
        below[:] = [name for name in below if name[0] != "."]  # Those have git's and the hub's own records.
        files += [pathlib.Path(folder, name) for name in names if name.endswith(_SUFFIXES)]
    return files
