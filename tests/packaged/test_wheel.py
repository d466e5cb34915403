"""The wheel in dist/ needs nothing but Python, and keeps its libraries to itself."""

import re
import subprocess
import zipfile
from pathlib import Path

import pytest

from local_pool import PATIENCE, ROOT

(WHEEL,) = ROOT.glob("dist/*.whl")
SYSTEM_LIBRARY = r"lib(c|dl|gcc_s|m|pthread|rt|stdc\+\+|z)\.so"

CLIENT = """
import json, rangewell
address = json.load(open("pool/cluster.json"))["address"]
with rangewell.connect(address, tls_ca_file="pool/ca.pem", timeout=60) as pool:
    pool.put("k", bytes(range(256)) * 4096, timeout=60)
    print(list(pool.read("k", [(1000, 2), (7, 1)], timeout=60)))
    try:
        pool.read("absent", timeout=60)
    except rangewell.Miss:
        print("miss")
"""


def run(*command: object, cwd: Path = ROOT) -> str:
    """With no variables, and so nothing on its path."""
    return subprocess.check_output([*map(str, command)], cwd=cwd, env={}, text=True, timeout=PATIENCE)


@pytest.fixture(scope="module")
def unpacked(tmp_path_factory: pytest.TempPathFactory) -> Path:
    with zipfile.ZipFile(WHEEL) as wheel:
        wheel.extractall(folder := tmp_path_factory.mktemp("wheel"))
    return folder


@pytest.mark.parametrize("version", ["3.10", "3.11", "3.12"])
def test_installing_it_gives_a_working_pool(version: str, tmp_path: Path) -> None:
    run(ROOT / f"build-wheel/python{version}/bin/python", "-m", "venv", tmp_path)
    run(tmp_path / "bin/pip", "install", "--no-index", WHEEL)
    program = tmp_path / "bin/rangewell"
    assert WHEEL.name.split("-")[1] in run(program, "--version")
    run(program, "up", "--detach", "--dir=pool", "--memory=16MiB", "--tls", cwd=tmp_path)
    try:
        assert run(tmp_path / "bin/python", "-c", CLIENT, cwd=tmp_path) == "[232, 233, 7]\nmiss\n"
    finally:
        run(program, "down", "--dir=pool", cwd=tmp_path)


def test_its_libraries_share_no_symbol_with_other_copies(unpacked: Path) -> None:
    binaries = [*unpacked.glob("rangewell/*.so"), unpacked / "rangewell_program/rangewell"]
    assert len(binaries) == 4
    for binary in binaries:
        for name, path in re.findall(r"(\S+) => (\S+)", run("/usr/bin/ldd", binary)):
            assert path.startswith(str(unpacked)) or re.match(SYSTEM_LIBRARY, name)
        symbols = run("/usr/bin/nm", "--dynamic", "--format=just-symbols", binary).split()
        foreign = "^(SSL|EVP|CRYPTO|sqlite3|crc32)_|google8protobuf|4absl|6spdlog|3fmt"
        assert [
            each for each in symbols if re.search(foreign, each) and not each.startswith("rangewell_")
        ] == []


def test_it_has_a_current_openssl(unpacked: Path) -> None:
    for binary in "rangewell/_native.abi3.so", "rangewell_program/rangewell":
        (minor,) = set(re.findall(rb"OpenSSL 3\.(\d+)\.\d+ ", (unpacked / binary).read_bytes()))
        assert int(minor) >= 5


def test_it_has_types_licences_and_vllms_plugin(unpacked: Path) -> None:
    assert (unpacked / "rangewell/py.typed").exists() and (unpacked / "rangewell/_native.pyi").exists()
    (info,) = unpacked.glob("*.dist-info")
    assert "[vllm.general_plugins]" in (info / "entry_points.txt").read_text()
    for (
        library
    ) in "abseil boost cli11 fmt isa-l json nanobind openssl prometheus protobuf robin_map spdlog".split():  # noqa: SIM905
        assert any(file.stat().st_size for file in info.glob(f"licenses/*{library}*/*")), library
