"""An engine's server process, driven over HTTP and watched through its log."""

import concurrent.futures
import contextlib
import os
import re
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import ClassVar

import httpx
import psutil

from local_pool import PATIENCE, eventually


def with_plugins(folder: Path, group: str, *modules: str) -> list[Path]:
    """The PYTHONPATH under which an engine finds these modules of plugins/ among its entry points."""
    package = folder / "for_tests.dist-info"
    package.mkdir()
    (package / "METADATA").write_text("Metadata-Version: 2.1\nName: for-tests\nVersion: 0\n")
    entries = [f"{module} = {module}:patch\n" for module in modules]
    (package / "entry_points.txt").write_text("".join([f"[{group}]\n", *entries]))
    return [Path(__file__).with_name("plugins"), folder]


@contextlib.contextmanager
def existing(file: Path) -> Iterator[None]:
    file.touch()
    try:
        yield
    finally:
        file.unlink()


@contextlib.contextmanager
def running(*servers: "Server") -> Iterator[tuple]:
    with contextlib.ExitStack() as stack:
        for server in servers:
            stack.callback(server.stop)
        for server in servers:
            server.wait_until_ready()
        yield servers


class Server:
    recent: ClassVar[list["Server"]] = []  # Those that the current test may have used.

    def __init__(
        self, arguments: list[object], environment: dict[str, str], log: Path, http: httpx.Client, ready: str
    ) -> None:
        """Runs Python. Returns at once, so that several can start together: call `wait_until_ready` next."""
        self.log_path = log
        self._http = http
        # A server closes a connection that has been idle for 5 s, and could do so just as it was used again.
        self._http.headers["Connection"] = "close"
        self._ready = ready
        with log.open("wb") as output:
            self._process = subprocess.Popen(
                ["setpriv", "--pdeathsig=TERM", sys.executable, *map(str, arguments)],
                env=os.environ | environment,
                stdout=output,
                stderr=output,
                start_new_session=True,
            )
        self._threads = concurrent.futures.ThreadPoolExecutor(32)
        self._calls = concurrent.futures.ThreadPoolExecutor(64)
        Server.recent.append(self)

    @property
    def is_running(self) -> bool:
        return self._process.poll() is None

    def wait_until_ready(self) -> None:
        """It imports a great deal in each of its processes, so only the test's own timeout limits this."""
        while self.is_running:
            with contextlib.suppress(httpx.TransportError):
                if self._http.get(self._ready).is_success:
                    return
            time.sleep(0.2)
        raise RuntimeError(f"The server ended:\n{self.log[-6000:]}")

    def stop(self) -> None:
        self._process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._process.wait(PATIENCE)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self._process.pid, signal.SIGKILL)
        self._process.wait()
        self._threads.shutdown()
        self._calls.shutdown()

    def cores_of(self, name: str) -> set[frozenset[int]]:
        """Where the threads whose names begin so may run, in its processes that are called workers."""
        workers = [
            each for each in psutil.Process(self._process.pid).children(True) if "Worker" in each.name()
        ]
        threads = [
            Path(f"/proc/{each.pid}/task/{thread.id}") for each in workers for thread in each.threads()
        ]
        named = [thread for thread in threads if (thread / "comm").read_text().startswith(name)]
        return {frozenset(os.sched_getaffinity(int(thread.name))) for thread in named}

    @property
    def log(self) -> str:
        return self.log_path.read_text(errors="replace")

    def wait_until_using_the_pool(self) -> None:
        """After a fault, a connector leaves the pool alone until it has heard from it again."""

        def resumed() -> bool:
            log = self.log
            return log.count("Rangewell has suspended") == log.count("Rangewell has resumed")

        eventually(resumed)

    def post(self, path: str, **body) -> httpx.Response:
        """Gives up after PATIENCE, unless the engine is still making tokens: a slow machine is no fault."""
        call = self._calls.submit(self._http.post, path, json=body, timeout=None)
        tokens = None
        while not concurrent.futures.wait([call], PATIENCE / 2).done:
            before, tokens = tokens, self.metric("(?:generation|realtime)_tokens_total")
            assert tokens != before, f"{path} has no answer, and the engine makes no tokens"
        response = call.result()
        assert response.is_success, f"{response.text}\n{self.log[-6000:]}"
        return response

    def metrics(self) -> str:
        return self._http.get("/metrics", follow_redirects=True).text

    def metric(self, name: str) -> float:
        """The sum over its labels."""
        return sum(map(float, re.findall(rf"^\w+[:_]{name}(?:{{.*}})? (\S+)", self.metrics(), re.M)))

    def identity(self) -> str:
        return re.findall(r'rangewell_in_use{.*identity="(\w{32})"', self.metrics())[0]
