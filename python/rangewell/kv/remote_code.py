"""Names the code that transformers has imported for a model, as `--trust-remote-code` allows.

It may come from any repository and revision. What runs is a copy that transformers keeps, and users edit.
"""

import hashlib
import pathlib
import sys

from rangewell.kv import carried_code, file_digest


def name(config: object) -> tuple[str, list[pathlib.Path]]:
    """Also gives the modules whose files no longer hold what was imported."""
    from transformers.dynamic_module_utils import get_relative_import_files

    files, edited = set(), []
    for label, module in sys.modules.copy().items():
        if not label.startswith(carried_code.PACKAGE) or hasattr(module, "__path__"):
            continue
        if not (own := getattr(module, "__file__", None)):
            continue
        try:
            needed = [pathlib.Path(own), *sorted(map(pathlib.Path, get_relative_import_files(own)))]
            now = hashlib.sha256(b"".join(bytes(file) + file.read_bytes() for file in needed)).hexdigest()
        except OSError as error:
            raise ValueError(
                f"Rangewell must read the model's code to name it, but can't: {error}"
            ) from error
        # transformers notes this digest as it imports a module that a configuration names.
        if getattr(module, "__transformers_module_hash__", now) != now:
            edited.append(needed[0])
        files.update(needed)
    digests = sorted((file.name, file_digest.of_file(file)) for file in files)
    return hashlib.sha256(repr((digests, carried_code.describe(config))).encode()).hexdigest(), edited
