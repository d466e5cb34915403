"""Finds the code that transformers has imported for a model, as `--trust-remote-code` allows.

It may come from any repository and revision. What runs is a copy that transformers keeps, and users edit.
"""

import hashlib
import pathlib
import re
import sys
from types import ModuleType

from rangewell.kv.carried_code import PACKAGE

_IN_ANOTHER_REPOSITORY = re.compile(rb'"[^"\s]+--\w+\.\w+"')  # An `auto_map` has "repository--module.Class".


def imported_files() -> dict[pathlib.Path, bool]:
    """Each comes with whether it surely still holds what was imported."""
    from transformers.dynamic_module_utils import get_relative_import_files

    files: dict[pathlib.Path, bool] = {}
    for name, module in sys.modules.copy().items():
        if name.startswith(PACKAGE) and not hasattr(module, "__path__") and _file_of(module):
            own = pathlib.Path(_file_of(module))
            needed = [own, *sorted(map(pathlib.Path, get_relative_import_files(own)))]
            # transformers notes this digest as it imports a module that a configuration names.
            digest = hashlib.sha256(b"".join(bytes(file) + file.read_bytes() for file in needed))
            unchanged = digest.hexdigest() == getattr(module, "__transformers_module_hash__", None)
            for file in needed:
                files[file] = unchanged or files.get(file, False)
    return files


def commits_of(config: object) -> list[str]:
    """A worker may be sent its configuration's class, and not import it. Its module names the commit."""
    return re.findall(r"(?<![0-9a-f])[0-9a-f]{40}(?![0-9a-f])", type(config).__module__)


def is_borrowed_by(settings: pathlib.Path) -> bool:
    """Whether a file of settings names code in another repository."""
    return settings.suffix == ".json" and _IN_ANOTHER_REPOSITORY.search(settings.read_bytes()) is not None


def _file_of(module: ModuleType) -> str:
    return getattr(module, "__file__", None) or ""
