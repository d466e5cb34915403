"""Compiles the wheel's program and modules in build-wheel/, with tools and libraries from conda-forge."""

import os
import subprocess
from pathlib import Path

import nanobind  # type: ignore[import-untyped]

import conda_forge

ROOT = Path(__file__).resolve().parent.parent
WORK = ROOT / "build-wheel"
TOOLCHAIN = WORK / "toolchain"
LIBRARIES = conda_forge.entries(ROOT / "scripts/deps/wheel-libraries.conda")

PYTHONS = ["3.10", "3.11", "3.12"]
"""Each gets a module. The last has the stable ABI, and so serves every later Python too."""


def cmake(*arguments: object) -> None:
    # The caller's flags could bring in the host's libraries, or tie the wheel to its processor.
    kept = ("CCACHE_", "CMAKE_CXX_COMPILER_LAUNCHER", "HOME", "TMPDIR")
    environment = {name: value for name, value in os.environ.items() if name.startswith(kept)}
    environment["PATH"] = f"{TOOLCHAIN}/bin:{os.environ['PATH']}"
    subprocess.run(["cmake", *map(str, arguments)], env=environment, check=True)


def build(staging: Path) -> None:
    """Leaves them in `staging`, at their paths in the wheel."""
    conda_forge.install(TOOLCHAIN, conda_forge.entries(ROOT / "scripts/deps/wheel.conda") + LIBRARIES)
    jobs = os.environ.get("JOBS") or subprocess.check_output(["bash", ROOT / "scripts/jobs.sh"], text=True)
    objects = WORK / "objects"
    for version in PYTHONS:
        python = WORK / f"python{version}"
        conda_forge.install(python, [f"python {version}.* *_cpython"])
        cmake(
            f"-S{ROOT}",
            f"-B{objects}",
            "-GNinja",
            "--log-level=WARNING",
            f"-DCMAKE_PREFIX_PATH={TOOLCHAIN}",
            f"-C{ROOT}/packaging/wheel.cmake",
            "-U*Python_*",
            "-UNB_*",
            f"-DPython_EXECUTABLE={python}/bin/python",
            f"-Dnanobind_DIR={nanobind.cmake_dir()}",
        )
        cmake("--build", objects, "-j", int(jobs), "--target", "rangewell_program", "rangewell_python")
        cmake("--install", objects, "--component", "wheel", "--strip", "--prefix", staging)
