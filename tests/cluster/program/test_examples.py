"""Runs the documents' examples as they are written there, the one in C++, and the demo."""

import re
import subprocess

from local_pool import BUILD, NATIVE_ENVIRONMENT, PROGRAM, ROOT, run_program, run_python


def last_block(page: str, language: str) -> str:
    return re.findall(rf"^```{language}\n(.*?)^```", (ROOT / page).read_text(), re.M | re.S)[-1]


def output_of(*command: object, **environment: str) -> str:
    env = NATIVE_ENVIRONMENT | environment
    return subprocess.check_output(list(map(str, command)), text=True, cwd=ROOT, env=env)


def test_shell(tmp_path):
    script = last_block("README.md", "sh").replace("$PWD/build", str(BUILD))
    try:
        output = output_of("bash", "-ec", script, TMPDIR=str(tmp_path), RANGEWELL_POOL="")
    finally:
        run_program("down", env={"TMPDIR": str(tmp_path)})
    assert "Apache License Version 2.0" in output


def test_python(tmp_path):
    environment = {"TMPDIR": str(tmp_path), "RANGEWELL_POOL": ""}
    try:
        assert run_program("up", "--detach", env=environment).returncode == 0
        for _ in range(2):  # The second run finds the first's object.
            assert run_python(last_block("docs/clients.md", "python"), **environment) == "same: True\n"
    finally:
        run_program("down", env=environment)


def test_cpp_against_an_installed_copy(shared_pool, tmp_path):
    source, prefix, build = ROOT / "examples" / "cpp", tmp_path / "prefix", tmp_path / "build"
    sanitizer_flags = re.search(
        r"^CMAKE_CXX_FLAGS:STRING=(.*)", (BUILD / "CMakeCache.txt").read_text(), re.M
    )[1]

    output_of("cmake", "--install", BUILD, "--prefix", prefix)
    output_of(
        "cmake", "-GNinja", source, "-B", build, CMAKE_PREFIX_PATH=str(prefix), CXXFLAGS=sanitizer_flags
    )
    output_of("cmake", "--build", build)
    assert output_of(build / "example", shared_pool.address) == "only ranges\n"
    assert output_of(prefix / "bin" / "rangewell", "--version").startswith("rangewell ")


def test_demo():
    # Its servers are its children, so it must not hand them a sanitizer's preloaded runtime.
    launcher = """
import os, runpy, sys
os.environ.pop("LD_PRELOAD", None)
runpy.run_path(sys.argv.pop(1), run_name="__main__")
"""
    output = run_python(launcher, ROOT / "examples" / "demo.py", PROGRAM)
    assert re.search(r"first 30% of every layer +80 +24\.00 MB", output)
    assert "Stopped the pool" in output
