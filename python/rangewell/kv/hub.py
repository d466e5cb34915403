"""Finds a model's files in the cache of Hugging Face's hub."""

import pathlib
import re


def is_commit(revision: str) -> bool:
    return re.fullmatch("[0-9a-f]{40}", revision) is not None


def folder_of(model: str, download_dir: str | None = None) -> pathlib.Path:
    from huggingface_hub import constants

    return pathlib.Path(download_dir or constants.HF_HUB_CACHE, "models--" + model.replace("/", "--"))
