"""The lab of ../drives, and a few helpers. Run the scripts from the project's root, as root, with .venv/bin/python -B."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "drives"))
from lab import *  # noqa: E402


def sound_disks(lab, size, count=1):
    """A node's flags for plain folders as its drives."""
    folders = [tempfile.mkdtemp(dir=lab.dir) for _ in range(count)]
    return dict(disk=",".join(folders), disk_size=size, disk_writes_per_day=100000)


def pinned(pool, keys):
    return sum(not isinstance(each, Exception) and each.pinned_for > 0 for each in pool.explain_many(keys, timeout=20))


def on_disk(pool, keys):
    return [key for key, each in zip(keys, pool.explain_many(keys, timeout=20)) if set(each.tiers.values()) == {"disk"}]
