"""Reads the cache of Hugging Face's hub, where each file of a commit links to a blob named by its digest."""

import hashlib
import os
import pathlib
import re


def is_commit(revision: str) -> bool:
    return re.fullmatch("[0-9a-f]{40}", revision) is not None


def folder_of(model: str, download_dir: str | None = None) -> pathlib.Path:
    from huggingface_hub import constants

    return pathlib.Path(download_dir or constants.HF_HUB_CACHE, "models--" + model.replace("/", "--"))


def is_as_downloaded(file: pathlib.Path) -> bool:
    """Nothing keeps a user from editing the cache, and the hub never looks at a file again."""
    blob = file.readlink().name if file.is_symlink() else ""
    if len(blob) == 40:  # Git names the small files.
        digest = hashlib.sha1(b"blob %d\0" % os.path.getsize(file), usedforsecurity=False)
    elif len(blob) == 64:
        digest = hashlib.sha256()
    else:
        return False
    with file.open("rb") as opened:
        while piece := opened.read(1 << 20):
            digest.update(piece)
    return digest.hexdigest() == blob
