"""Shows that the tests can fail: plants each of bugs.py in a copy of the tree, and runs the simulator.
Some are also put to the benchmarks' checker, on a real pool that evicts.
The simulator's clients are honest about memory, so it also runs the unit tests of what a client can see.

The copy is in build-planted/, so nothing of a planted bug reaches the sources or the programs.
"""

import argparse
import functools
import json
import re
import shutil
import subprocess
import sys
from pathlib import Path

from bugs import BUGS, FOR_THE_CHECKER, Bug

ROOT = Path(__file__).resolve().parents[2]
TREE = ROOT / "build-planted" / "tree"
BUILD = ROOT / "build-planted" / "build"
TARGETS = ("rangewell-sim", "sim_stories", "unit_tests", "rangewell_program")
SEEDS = 750  # As many as `make test` runs.


def write_if_changed(path: Path, contents: bytes) -> None:
    if not path.exists() or path.read_bytes() != contents:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(contents)


@functools.cache
def sources() -> dict[Path, bytes]:
    """Read once, so that editing the tree meanwhile changes nothing."""
    folders = [ROOT / name for name in ("cmake", "include", "src", "tests/sim", "tests/unit")]
    paths = [path for folder in folders for path in folder.rglob("*") if path.is_file()]
    paths += [ROOT / "CMakeLists.txt", ROOT / "tests/CMakeLists.txt"]
    return {TREE / path.relative_to(ROOT): path.read_bytes() for path in paths}


def copy_tree(bug: Bug | None) -> None:
    """Touches only the files that differ, so that little is compiled again."""
    files = dict(sources())
    if bug:
        files[TREE / bug.file] = planted(bug).encode()
    for path in list(TREE.rglob("*")):
        if path.is_file() and path not in files:
            path.unlink()
    for path, contents in files.items():
        write_if_changed(path, contents)


def planted(bug: Bug) -> str:
    """The bug's file with the bug in it. Layout is ignored, so that clang-format breaks no bug."""
    pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", bug.right)))
    text, count = re.subn(pattern, lambda _: bug.wrong, sources()[TREE / bug.file].decode())
    if count != 1:
        sys.exit(f"'{bug.name}' fits {bug.file} {count} times instead of once: update it in bugs.py")
    return text


def run(*command: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([str(word) for word in command], capture_output=True, text=True, errors="replace")


def build(bug: Bug | None, jobs: int) -> None:
    copy_tree(bug)
    for step in (
        ("-S", TREE, "-B", BUILD, "-G", "Ninja", "-DRANGEWELL_BENCH=OFF", "-DCMAKE_CXX_FLAGS_RELEASE=-O1"),
        ("--build", BUILD, "-j", jobs, "--target", *TARGETS),
    ):
        result = run("cmake", *step)
        if result.returncode != 0:
            sys.exit(result.stdout + result.stderr)


def failures(jobs: int) -> list[str]:
    """What those tests have to say about the build."""
    found = []
    units = run(BUILD / "bin/unit_tests", "--gtest_brief=1", "--gtest_filter=*Slabs.*")
    if units.returncode != 0:
        names = sorted(set(re.findall(r"FAILED  \] (\w+\.\w+)", units.stdout)))
        found.append(f"unit tests: {', '.join(names[:2]) or 'a crash'}")
    stories = run(BUILD / "bin/sim_stories", "--gtest_brief=1")
    if stories.returncode != 0:
        names = sorted(set(re.findall(r"FAILED  \] \w+\.(\w+)", stories.stdout)))
        more = f" and {len(names) - 2} more" if len(names) > 2 else ""
        found.append(f"stories: {', '.join(names[:2]) or 'a crash'}{more}")
    seeds = run(BUILD / "bin/rangewell-sim", "--seeds", SEEDS, "--jobs", jobs, "--max-failures", SEEDS)
    if seeds.returncode != 0:
        lines = sorted(re.findall(r"^seed (\d+): (.*)", seeds.stdout, re.MULTILINE), key=lambda m: int(m[0]))
        found.append(f"{len(lines)} of {SEEDS} seeds, the first {lines[0][0]}: {lines[0][1][:110]}")
    return found


def fails_on_real_processes() -> list[str]:
    """For a bug that only a hand-made sequence of messages shows."""
    tests = ROOT / "tests/security/test_commits.py"
    result = run("env", f"RANGEWELL_BUILD={BUILD}", sys.executable, "-m", "pytest", "-q", "-x", tests)
    return [
        f"real processes: {name}" for name in re.findall(r"^FAILED \S+::(\w+)", result.stdout, re.MULTILINE)
    ]


def checker_complaints() -> list[str]:
    """Overfills a small pool, restarts its meta servers, and reads everything back."""
    keys = [f"k{i}" for i in range(150)]
    lines: list[dict[str, object]] = [{"nodes": 3, "node_bytes": 8 << 20, "etcds": 0}]
    lines += [{"t": i / 100, "op": "put", "key": key, "size": 200_000} for i, key in enumerate(keys)]
    lines += [{"t": 2, "op": "fault", "action": "restart", "target": f"meta:{i}"} for i in range(2)]
    lines += [{"t": 10, "op": "read", "key": key, "ranges": [[0, 100]]} for key in keys]
    workload = BUILD / "overfill.jsonl"
    workload.write_text("".join(json.dumps(line) + "\n" for line in lines))
    record = BUILD / "record.jsonl"
    # It starts the program that lies beside it.
    bench = shutil.copy(ROOT / "build/bin/rangewell-bench", BUILD / "bin")
    report = json.loads(
        run(bench, "run", workload, "--late-ms", 5000, "--record", record, "--json").stdout.splitlines()[-1]
    )
    return [f"checker, {report['broken_promises']}: {text}" for text in report["violations"][:1]]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=2)
    parser.add_argument("words", nargs="*", help="plant only the bugs with one of these in their name")
    arguments = parser.parse_args()
    bugs = [bug for bug in BUGS if any(word in bug.name for word in arguments.words or [""])]
    for bug in bugs:
        planted(bug)

    build(None, arguments.jobs)
    if found := failures(arguments.jobs) + fails_on_real_processes() + checker_complaints():
        sys.exit(f"the tests fail with no bug planted: {found}")
    missed = 0
    for bug in bugs:
        build(bug, arguments.jobs)
        found = failures(arguments.jobs) or fails_on_real_processes()
        if found and bug in FOR_THE_CHECKER:
            complaints = checker_complaints()
            found = complaints and found + complaints
        missed += not found
        print(f"{'caught' if found else 'MISSED'}: {bug.name}", *found, sep="\n    ", flush=True)
    print(f"{len(bugs) - missed} passed, {missed} failed")
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
