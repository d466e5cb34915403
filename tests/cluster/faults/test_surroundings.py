"""A server's files, log or terminal fail it."""

import contextlib
import fcntl
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from cluster.secured import logs
from cluster.workload import assert_readable, fill
from local_pool import NATIVE_ENVIRONMENT, PATIENCE, TRANSIENT, LocalPool, eventually, thread_states


@pytest.fixture
def cluster(start_pool: Callable[..., LocalPool]) -> LocalPool:
    return start_pool(nodes=1, replicas=1, metas=1)


def ledger_of(cluster: LocalPool) -> Path:
    (ledger,) = (flag for flag in cluster.ledger_flags() if flag.startswith("--ledger="))
    return Path(ledger.partition("sqlite:")[2])


def test_puts_resume_after_a_sqlite_ledger_could_not_be_looked_at(cluster: LocalPool) -> None:
    path = ledger_of(cluster)
    with cluster.connect() as pool:
        assert pool.put("before", b"x", timeout=PATIENCE)
        os.link(path, aside := path.with_name("aside"))
        (loop := path.with_name("loop")).symlink_to(path)
        loop.replace(path)  # `stat` now fails with ELOOP, which does not say that the file is gone.
        eventually(lambda: cluster.get("meta:0", "/readyz")[0] == 503)
        assert cluster.get("meta:0", "/healthz")[0] == 200
        aside.replace(path)
        time.sleep(3)  # What the server had read before has then run out.
        eventually(lambda: [pool.put("after", b"x")], despite=TRANSIENT)


def test_a_server_whose_ledger_was_deleted_asks_for_recovery_and_no_restart(cluster: LocalPool) -> None:
    ledger_of(cluster).unlink()
    eventually(lambda: "rangewell recover" in cluster.get("meta:0", "/readyz")[1])
    assert cluster.get("meta:0", "/healthz")[0] == 200


class FullPipe:
    def __init__(self, path: Path, cleanup: contextlib.ExitStack) -> None:
        os.mkfifo(path)
        self.path, self._cleanup, self._text = path, cleanup, b""
        self._ends = os.open(path, os.O_RDWR | os.O_NONBLOCK)
        cleanup.callback(os.close, self._ends)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(self._ends, b"\n")

    def start(self, argv: list[str]) -> subprocess.Popen[bytes]:
        with self.path.open("wb") as log:
            process = subprocess.Popen(argv, stderr=log, env=NATIVE_ENVIRONMENT | {"RANGEWELL_TYPO": "1"})
        self._cleanup.enter_context(process)
        self._cleanup.callback(process.kill)
        return process

    def widen(self) -> None:
        fcntl.fcntl(self._ends, fcntl.F_SETPIPE_SZ, 1 << 20)

    def read(self, most: int = 1 << 20) -> bytes:
        """Takes up to so many more bytes, and returns all that it has taken."""
        with contextlib.suppress(BlockingIOError):
            self._text += os.read(self._ends, most)
        return self._text


@pytest.fixture
def pipe(tmp_path: Path, cluster: LocalPool) -> Iterator[FullPipe]:
    with contextlib.ExitStack() as cleanup:
        yield FullPipe(tmp_path / "pipe", cleanup)


def test_servers_serve_and_restart_though_nobody_reads_their_log(cluster: LocalPool, pipe: FullPipe) -> None:
    cluster.kill("node:0", "meta:0")
    os.kill(cluster.custodian["pid"], signal.SIGKILL)
    eventually(lambda: not thread_states(cluster.custodian["pid"]))
    pipe.start(cluster.custodian["argv"])
    pipe.start(cluster.processes["meta:0"]["argv"])
    node = pipe.start(argv := cluster.processes["node:0"]["argv"])
    cluster.await_page("node:0", "/readyz")
    cluster.await_ready()
    objects = fill(cluster, count=2)
    assert pipe.start(argv).wait(PATIENCE) == 3  # One that cannot start ends.
    node.terminate()
    assert node.wait(PATIENCE) == 0
    pipe.start(argv)
    cluster.await_page("node:0", "/readyz")
    assert_readable(cluster, objects)
    eventually(lambda: b"has taken its memory back" in pipe.read())


def test_a_replica_log_that_nobody_reads_loses_lines_and_says_so(cluster: LocalPool, pipe: FullPipe) -> None:
    cluster.kill("node:0")
    cluster.processes["node:0"]["argv"].append(f"--replica-log={pipe.path}")
    cluster.restart("node:0")
    cluster.await_page("node:0", "/readyz")
    with cluster.connect() as pool:
        for batch in range(30):  # Each of these characters takes six in the log.
            objects = {f"{batch} {i}" + "\1" * 1000: b"x" for i in range(100)}
            assert pool.put_many(objects, PATIENCE) == [True] * len(objects)
    pipe.widen()
    eventually(lambda: b"published" in pipe.read() and "it was not being read" in logs(cluster)["node:0"])


def test_a_node_does_not_go_at_the_pace_of_its_logs_reader(cluster: LocalPool, pipe: FullPipe) -> None:
    cluster.kill("node:0")
    cluster.processes["node:0"]["argv"].append(f"--replica-log={pipe.path}")
    cluster.restart("node:0")
    cluster.await_page("node:0", "/readyz")
    objects = {str(i) + "\1" * 600: b"x" for i in range(300)}  # A line nearly fills a page of the pipe.
    with cluster.connect() as pool, ThreadPoolExecutor() as threads:
        puts = threads.submit(pool.put_many, objects, PATIENCE)
        while not wait([puts], 0.04).done:
            pipe.read(4096)
    assert puts.result() == [True] * len(objects)
    assert pipe.read(0).count(b"published") < len(objects) * 0.8
    eventually(lambda: pipe.read().count(b"published") == len(objects))


def test_a_replica_log_that_cannot_be_written_says_so(cluster: LocalPool) -> None:
    cluster.kill("node:0")
    cluster.processes["node:0"]["argv"].append("--replica-log=/dev/full")
    cluster.restart("node:0")
    cluster.await_page("node:0", "/readyz")
    assert_readable(cluster, fill(cluster, count=5))
    eventually(lambda: logs(cluster)["node:0"].count("its disk is full") == 1)


def test_a_node_keeps_its_memory_when_its_terminal_hangs_up(cluster: LocalPool) -> None:
    cluster.kill("node:0")
    cluster.processes["node:0"]["argv"][:0] = "env", "--default-signal=HUP"  # The tests may be under nohup.
    cluster.restart("node:0")
    cluster.await_page("node:0", "/readyz")
    objects = fill(cluster, count=2)
    cluster.send(signal.SIGHUP, "node:0")
    eventually(lambda: not cluster.alive("node:0"))
    cluster.restart("node:0")
    cluster.await_page("node:0", "/readyz")
    assert_readable(cluster, objects)
