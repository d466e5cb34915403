"""Adds the native parts to the wheel that hatchling makes, for `make wheel` and `pip install` alike.

journal/wheel.md has the reasons.
"""

import importlib.metadata
import sys
import sysconfig
import tempfile
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

sys.path.insert(0, str(Path(__file__).parent))

import bundle
import conda_forge
import native


class NativeParts(BuildHookInterface[Any]):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        if version == "editable":
            sys.exit("Rangewell has no editable install. Run `make`: .venv then imports it from the sources.")
        if not sysconfig.get_config_var("SOABI").endswith(f"{sys.version_info.minor}-x86_64-linux-gnu"):
            sys.exit(
                "Rangewell's wheel needs CPython with the GIL, on x86-64 Linux with glibc. "
                "On ARM64 Linux, run `make`, and put build/python on PYTHONPATH."
            )
        self.scratch = tempfile.TemporaryDirectory()
        staging = Path(self.scratch.name, "staging")
        native.build(staging)
        included = build_data["force_include"]
        for file in staging.glob("*/*"):
            included[str(file)] = str(file.relative_to(staging))
        licences = f"rangewell-{self.metadata.version}.dist-info/licenses"
        for spec in native.LIBRARIES:
            name, folder = conda_forge.licences(native.TOOLCHAIN, spec)
            included[str(folder)] = f"{licences}/{name}"
        # nanobind brings robin_map, whose licence is only at the top of its headers.
        files = {path.name: str(path.locate()) for path in importlib.metadata.files("nanobind") or []}
        included[files["LICENSE"]] = f"{licences}/nanobind/LICENSE"
        included[files["robin_map.h"]] = f"{licences}/robin_map/robin_map.h"
        build_data.update(pure_python=False, tag=f"cp310-abi3-{bundle.PLATFORM}")

    def finalize(self, version: str, build_data: dict[str, Any], artifact_path: str) -> None:
        with self.scratch as scratch:
            bundle.bundle(Path(artifact_path), Path(scratch))
