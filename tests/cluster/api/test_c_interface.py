"""Programs in C and in Rust call include/rangewell/rangewell.h."""

import subprocess
from pathlib import Path

import rangewell
from local_pool import BUILD, NATIVE_ENVIRONMENT, PATIENCE, ROOT, LocalPool

SOURCES = Path(__file__).parent / "c"
LIBRARY = [f"-I{ROOT}/include", f"-L{BUILD}", f"-Wl,-rpath,{BUILD}", "-lrangewell"]


def build_and_run(command: list[object], folder: Path, cluster: LocalPool, namespace: str) -> bytes:
    program = folder / "calls"
    subprocess.run([*map(str, command), "-o", program], check=True, env=NATIVE_ENVIRONMENT)
    # Like this interpreter, it needs a sanitizer's runtime loaded ahead of it.
    return subprocess.check_output([program, cluster.address, namespace], timeout=2 * PATIENCE)


def test_c(shared_pool: LocalPool, pool: rangewell.Pool, namespace: str, tmp_path: Path) -> None:
    strict = ["-std=c99", "-pedantic", "-Wall", "-Wextra", "-Werror"]
    build_and_run(["cc", *strict, SOURCES / "calls.c", *LIBRARY], tmp_path, shared_pool, namespace)
    assert bytes(pool.read(b"a\0b", timeout=PATIENCE)) == b"written in C"
    assert len(pool.stat(b"a\0b", timeout=PATIENCE).holders) == 3


def test_rust(
    shared_pool: LocalPool, pool: rangewell.Pool, namespace: str, stored: bytes, tmp_path: Path
) -> None:
    library = ["-L", BUILD, "-C", f"link-arg=-Wl,-rpath,{BUILD}"]
    command = ["rustc", "--edition=2021", "-D", "warnings", SOURCES / "calls.rs", *library]
    build_and_run(command, tmp_path, shared_pool, namespace)
    assert bytes(pool.read("from rust", timeout=PATIENCE)) == stored[:-1:2]
    assert "k" not in pool


def test_the_manuals_example(shared_pool: LocalPool, tmp_path: Path) -> None:
    example = tmp_path / "example.c"
    example.write_text((ROOT / "docs" / "c.md").read_text().split("```")[1].removeprefix("c"))
    assert build_and_run(["cc", example, *LIBRARY], tmp_path, shared_pool, "") == b"only ranges\n"
