"""cached_tidy.py HEADER_FILTER FILE: runs clang-tidy on FILE, unless it has passed with the very same inputs.

Those are the program, its settings, the compiler's flags and every file that it read, the system's too.
Run it in the root of a checkout. Checkouts share ~/.cache/rangewell/tidy, which is safe to delete.
"""

import hashlib
import json
import os
import re
import shlex
import subprocess
import sys
import tempfile
from pathlib import Path

TIDY = ["clang-tidy-19", "-p", "build", "--quiet"]
CACHE = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "rangewell/tidy")


def digest(value: object) -> str:
    return hashlib.sha256(repr(value).encode()).hexdigest()


def portable(text: str) -> str:
    return text.replace(f"{Path.cwd()}/", "")


def flags(file: str) -> list[str]:
    """A header borrows the flags of some source file, so it depends on those of every folder."""
    entries = json.loads(portable(Path("build/compile_commands.json").read_text()))
    chosen = [entry for entry in entries if entry["file"] == file] or entries
    return sorted({f"{Path(each['file']).parent} {each['command'].split(' -o ')[0]}" for each in chosen})


def state(file: str, header_filter: str, inputs: list[str]) -> str:
    """Of the filter it holds only which inputs match, so that a new header elsewhere changes nothing."""
    settings = [subprocess.check_output([*TIDY, option, file]) for option in ("--version", "--dump-config")]
    contents = [
        (name, bool(re.search(header_filter, os.path.abspath(name))), Path(name).read_bytes())
        for name in [os.path.relpath(__file__), *inputs]
    ]
    return digest(
        (settings, flags(file), [(*rest, hashlib.sha256(data).digest()) for *rest, data in contents])
    )


def has_passed(record: Path, file: str, header_filter: str) -> bool:
    try:
        passed, *inputs = record.read_text().splitlines()
        return passed == state(file, header_filter, inputs)
    except (OSError, ValueError):
        return False


def check(header_filter: str, file: str) -> int:
    record = CACHE / digest(file)
    if has_passed(record, file, header_filter):
        return 0
    CACHE.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=CACHE) as scratch:
        began = Path(scratch).stat().st_mtime_ns
        rule = Path(scratch, "rule")
        # clang-tidy takes a plain -MD out of the command.
        options = [f"--header-filter={header_filter}", f"--extra-arg=-Wp,-MD,{rule}"]
        if status := subprocess.call([*TIDY, *options, file]):
            return status
        inputs = [portable(name) for name in shlex.split(rule.read_text().replace("\\\n", ""))[1:]]
        lines = [state(file, header_filter, inputs), *inputs]
        # What was edited meanwhile may not be what passed.
        if all(Path(name).stat().st_mtime_ns < began for name in inputs):
            rule.write_text("\n".join(lines))
            rule.replace(record)
    return 0


if __name__ == "__main__":
    sys.exit(check(*sys.argv[1:]))
