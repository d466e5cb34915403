"""A pool of real processes, driven only as a user could: through `rangewell` and cluster.json."""

import contextlib
import json
import os
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import rangewell

T = TypeVar("T")

ROOT = Path(__file__).resolve().parent.parent
BUILD = Path(os.environ.get("RANGEWELL_BUILD", ROOT / "build"))
PROGRAM = BUILD / "bin" / "rangewell"

PATIENCE = 60.0
"""Seconds to allow for something that must happen. No test passes or fails on how soon it did."""


def run_program(*arguments: object, **options) -> subprocess.CompletedProcess[bytes]:
    command = [str(PROGRAM), *map(str, arguments)]
    return subprocess.run(command, capture_output=True, timeout=2 * PATIENCE, **options)


def eventually(condition: Callable[[], T], despite: tuple[type[Exception], ...] = ()) -> T:
    """Returns the first true value of `condition()`. Any exception not in `despite` fails at once."""
    deadline = time.monotonic() + PATIENCE
    while True:
        try:
            if value := condition():
                return value
            assert time.monotonic() < deadline, f"still {value!r} after {PATIENCE} s"
        except despite:
            if time.monotonic() >= deadline:
                raise
        time.sleep(0.05)


def thread_states(pid: int) -> set[str]:
    """The letters that `ps` would show. Empty once the process has ended."""
    states = set()
    for stat in Path(f"/proc/{pid}/task").glob("*/stat"):
        with contextlib.suppress(OSError):
            states.add(stat.read_text().rpartition(")")[2].split()[0])
    return states - {"Z", "X"}


class LocalPool:
    """Keyword arguments are the options of `rangewell up`. Processes go by name, such as "node:0"."""

    def __init__(self, directory: Path, **options: object) -> None:
        self.directory = directory
        flags = [f"--{name}={value}" for name, value in {"memory": "64MiB", **options}.items()]
        # As a child that stays in the foreground, `up` takes the pool down even if the tests are killed.
        self._up = subprocess.Popen(
            ["setpriv", "--pdeathsig=TERM", PROGRAM, "up", f"--dir={directory}", *flags],
            stdout=subprocess.PIPE,
        )
        assert self._up.stdout.readline(), "`rangewell up` failed"
        description = json.loads((directory / "cluster.json").read_text())
        self.address: str = description["address"]
        self.processes: dict[str, dict] = {process["name"]: process for process in description["processes"]}
        self._restarted: list[subprocess.Popen] = []

    def stop(self) -> None:
        result = run_program("down", "--dir", self.directory)
        assert result.returncode == 0, result.stderr
        self._up.communicate(timeout=PATIENCE)
        for process in self._restarted:
            process.wait(PATIENCE)

    def connect(self, namespace: str = "default") -> rangewell.Pool:
        return rangewell.connect(self.address, namespace, timeout=PATIENCE)

    def run(self, *arguments: object, **options) -> subprocess.CompletedProcess[bytes]:
        """Runs a client command of `rangewell` against this pool."""
        return run_program(*arguments, env={**os.environ, "RANGEWELL_POOL": self.address}, **options)

    def names(self, role: str) -> list[str]:
        return [name for name in self.processes if name.startswith(f"{role}:")]

    def name_at(self, address: str) -> str:
        return next(name for name, process in self.processes.items() if process["listen"] == address)

    def alive(self, name: str) -> bool:
        return bool(thread_states(self.processes[name]["pid"]))

    def send(self, number: signal.Signals, *names: str) -> None:
        for name in names:
            os.kill(self.processes[name]["pid"], number)

    def kill(self, *names: str) -> None:
        self.send(signal.SIGKILL, *names)
        eventually(lambda: not any(map(self.alive, names)))

    def pause(self, *names: str) -> None:
        self.send(signal.SIGSTOP, *names)
        eventually(lambda: all(thread_states(self.processes[name]["pid"]) == {"T"} for name in names))

    def resume(self, *names: str) -> None:
        self.send(signal.SIGCONT, *names)

    def restart(self, *names: str) -> None:
        """Runs the `argv` of processes that have ended."""
        for name in names:
            with (self.directory / f"{name.replace(':', '-')}.log").open("ab") as log:
                process = subprocess.Popen(self.processes[name]["argv"], stdout=log, stderr=log)
            self._restarted.append(process)
            self.processes[name]["pid"] = process.pid
