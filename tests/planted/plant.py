"""Shows that the tests can fail: plants each of bugs.py in a copy of the tree, and runs the simulator.
Some are also put to the benchmarks' checker, on a real pool that evicts.
It also runs some unit tests, for what the simulator cannot see or seldom reaches.

Each job has its own copy in build-planted/, so nothing of a planted bug reaches the sources or the programs.
catchers.json names the test that last caught each bug. That runs first, which only saves time.
"""

import argparse
import functools
import json
import queue
import re
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path
from typing import NamedTuple

from bugs import BUGS, FOR_THE_CHECKER, Bug

ROOT = Path(__file__).resolve().parents[2]
TARGETS = ("rangewell-sim", "sim_stories", "unit_tests", "rangewell_program")
SEEDS = 750  # As many as `make test` runs.
QUICK_SEEDS = 40
STORY_SHARDS = 97
# None of these depends on real time, so a busy machine cannot make one fail.
UNIT_SUITES = (
    *("CallerMemory", "Expiries", "KeptMemory", "LabelControl", "MergedLabels", "NamespacesTest"),
    *("Recovery", "RecencyPolicyTest", "RoomTest", "RosterNames", "ShardTableTest", "*Slabs", "StoreWith*"),
    *("FullDrive", "Past", "UnwritableBlocks"),
)
CATCHERS = Path(__file__).with_name("catchers.json")


def write_if_changed(path: Path, contents: bytes) -> None:
    if not path.exists() or path.read_bytes() != contents:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(contents)


@functools.cache
def sources() -> dict[Path, bytes]:
    """Read once, so that editing the tree meanwhile changes nothing."""
    folders = [
        ROOT / name
        for name in ("cmake", "examples", "include", "src", "tests/fuzz", "tests/sim", "tests/unit")
    ]
    paths = [path for folder in folders for path in folder.rglob("*") if path.is_file()]
    paths += [ROOT / "CMakeLists.txt", ROOT / "tests/CMakeLists.txt"]
    return {path.relative_to(ROOT): path.read_bytes() for path in paths}


@functools.cache
def catchers() -> dict[str, str]:
    """By the bug's name, as "program: Suite.Test". A seed means something else after any change."""
    return dict(json.loads(CATCHERS.read_text()))


def remember(bug: Bug, said: str) -> None:
    if test := re.search(r"(sim_stories|unit_tests): [\w/]+\.\w+", said):
        catchers()[bug.name] = test[0]
    else:
        catchers().pop(bug.name, None)
    known = {each.name: catchers()[each.name] for each in BUGS if each.name in catchers()}
    CATCHERS.write_text(json.dumps(known, indent=2, sort_keys=True) + "\n")


def copy_tree(tree: Path, bug: Bug | None) -> None:
    """Touches only the files that differ, so that little is compiled again."""
    files = {tree / path: contents for path, contents in sources().items()}
    if bug:
        files[tree / bug.file] = planted(bug).encode()
    for path in list(tree.rglob("*")):
        if path.is_file() and path not in files and not path.is_relative_to(tree / "build"):
            path.unlink()
    for path, contents in files.items():
        write_if_changed(path, contents)
    cmake(tree, "-S", tree, "-B", tree / "build", "-G", "Ninja", "-DRANGEWELL_BENCH=OFF")


def planted(bug: Bug) -> str:
    """The bug's file with the bug in it. Layout is ignored, so that clang-format breaks no bug."""
    pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", bug.right)))
    text, count = re.subn(pattern, lambda _: bug.wrong, sources()[Path(bug.file)].decode())
    if count != 1:
        sys.exit(f"'{bug.name}' fits {bug.file} {count} times instead of once: update it in bugs.py")
    return text


def run(*command: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([str(word) for word in command], capture_output=True, text=True, errors="replace")


def cmake(tree: Path, *arguments: object) -> None:
    """The copies share what the compiler cache has of each other."""
    result = run("env", f"CCACHE_BASEDIR={tree}", "cmake", *arguments)
    if result.returncode != 0:
        raise BuildError(result.stdout + result.stderr)


def gtest(program: Path, pattern: str, shards: int = 1, shard: int = 0) -> str:
    """Names the first test that fails or crashes, if any."""
    share = (f"GTEST_TOTAL_SHARDS={shards}", f"GTEST_SHARD_INDEX={shard}")
    result = run("env", *share, program, "--gtest_fail_fast", f"--gtest_filter={pattern}")
    if result.returncode == 0:
        return ""
    if failed := re.search(r"FAILED  \] ([\w./]+)", result.stdout):
        return f"{program.name}: {failed[1]}"
    begun = re.findall(r"RUN      \] ([\w./]+)", result.stdout)
    return f"{program.name}: {begun[-1] if begun else 'it'} crashed"


class BuildError(Exception):
    pass


class Trial(NamedTuple):
    """Each method says what one kind of test has against the tree, or nothing."""

    tree: Path
    jobs: int  # A bug in a header, or one that is missed, would otherwise end long after the others.

    def program(self, target: str) -> Path:
        cmake(self.tree, "--build", self.tree / "build", "-j", self.jobs, "--target", target)
        return self.tree / "build/bin" / target.removesuffix("_program")

    def last_catcher(self, name: str) -> str:
        target, _, test = catchers().get(name, "").partition(": ")
        return gtest(self.program(target), f"{test}:{test}/*") if test else ""

    def first_failure(self) -> str:
        """The cheapest tests go first. A story runs on several seeds, and most bugs show on its first."""
        return (
            self.seeds(1, QUICK_SEEDS)
            or self.stories("*/1")
            or self.seeds(1 + QUICK_SEEDS, SEEDS - QUICK_SEEDS)
            or gtest(self.program("unit_tests"), ":".join(f"{suite}.*" for suite in UNIT_SUITES))
            or self.stories("-*/1")
            or self.real_processes()
        )

    def stories(self, pattern: str) -> str:
        shard = functools.partial(gtest, self.program("sim_stories"), pattern, STORY_SHARDS)
        with ThreadPoolExecutor(self.jobs) as pool:
            failure = next(filter(None, pool.map(shard, range(STORY_SHARDS))), "")
            pool.shutdown(cancel_futures=True)
        return failure

    def seeds(self, first: int, count: int) -> str:
        flags = ("--first", first, "--seeds", count, "--jobs", self.jobs, "--max-failures", 1)
        result = run(self.program("rangewell-sim"), *flags)
        line = re.search(r"^seed \d+: .{0,110}", result.stdout, re.MULTILINE)
        return (line[0] if line else "seeds: a crash") if result.returncode != 0 else ""

    def real_processes(self) -> str:
        """For a bug that only a hand-made sequence of messages shows."""
        build = self.program("rangewell_program").parents[1]
        tests = ROOT / "tests/security/test_commits.py"
        result = run("env", f"RANGEWELL_BUILD={build}", sys.executable, "-m", "pytest", "-q", "-x", tests)
        name = re.search(r"^FAILED \S+::(\w+)", result.stdout, re.MULTILINE)
        return f"real processes: {name[1]}" if name else ""

    def checker(self) -> str:
        """Overfills a small pool, restarts its meta servers, and reads everything back."""
        keys = [f"k{i}" for i in range(150)]
        lines: list[dict[str, object]] = [{"nodes": 3, "node_bytes": 8 << 20, "etcds": 0}]
        lines += [{"t": i / 100, "op": "put", "key": key, "size": 200_000} for i, key in enumerate(keys)]
        for at in (2, 11):  # After about one restart in twenty, needless repairs are wanted but not made.
            lines += [{"t": at, "op": "fault", "action": "restart", "target": f"meta:{i}"} for i in range(2)]
        lines += [{"t": 20, "op": "read", "key": key, "ranges": [[0, 100]]} for key in keys]
        build = self.program("rangewell_program").parents[1]
        workload = build / "overfill.jsonl"
        workload.write_text("".join(json.dumps(line) + "\n" for line in lines))
        record = build / "record.jsonl"
        # It starts the program that lies beside it.
        bench = shutil.copy(ROOT / "build/bin/rangewell-bench", build / "bin")
        report = json.loads(
            run(bench, "run", workload, "--late-ms", 5000, "--record", record, "--json").stdout.splitlines()[
                -1
            ]
        )
        return "".join(f"checker, {report['broken_promises']}: {text}" for text in report["violations"][:1])


def verdict(trial: Trial, bug: Bug | None) -> tuple[bool, str]:
    """Whether the tests did their part, and what they said. Without a bug, they must all pass."""
    name = bug.name if bug else "no bug"
    start = time.monotonic()
    try:
        copy_tree(trial.tree, bug)
        found = [trial.last_catcher(name) or trial.first_failure()]
        if bug is None or bug in FOR_THE_CHECKER:
            found.append(trial.checker())
    except BuildError as error:
        return False, f"NOT BUILT: {name}\n{error}"
    passed = all(found) if bug else not any(found)
    word = ("MISSED", "caught")[passed] if bug else ("FALSE ALARM", "passed")[passed]
    return passed, "\n    ".join([f"{word}: {name} ({time.monotonic() - start:.0f} s)", *filter(None, found)])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=2)
    parser.add_argument("--remember", action="store_true", help="bring catchers.json up to date")
    parser.add_argument("words", nargs="*", help="plant only the bugs with one of these in their name")
    arguments = parser.parse_args()
    bugs = [bug for bug in BUGS if any(word in bug.name for word in arguments.words or [""])]
    bugs.sort(key=lambda bug: bug.file.endswith(".h"))  # Those take minutes to compile.
    for bug in bugs:
        planted(bug)

    idle: queue.Queue[Trial] = queue.Queue()
    trials = [Trial(ROOT / "build-planted" / str(job), arguments.jobs) for job in range(arguments.jobs)]
    for trial in trials:
        idle.put(trial)
    copy_tree(trials[0].tree, None)
    for target in TARGETS:  # This fills the compiler cache.
        trials[0].program(target)

    def judge(bug: Bug | None) -> tuple[bool, str]:
        trial = idle.get()
        try:
            return verdict(trial, bug)
        finally:
            idle.put(trial)

    failed = 0
    with ThreadPoolExecutor(arguments.jobs) as pool:
        tried = {pool.submit(judge, bug): bug for bug in [None, *bugs]}
        for done in as_completed(tried):
            passed, text = done.result()
            failed += not passed
            print(text, flush=True)
            if arguments.remember and (judged := tried[done]):
                remember(judged, text)
    print(f"{1 + len(bugs) - failed} passed, {failed} failed")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
