"""A pool of real processes, driven only as a user could: through `rangewell` and cluster.json."""

import contextlib
import http.client
import itertools
import json
import os
import signal
import socket
import ssl
import subprocess
import sys
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import numpy as np

import rangewell

T = TypeVar("T")

ROOT = Path(__file__).resolve().parent.parent
BUILD = Path(os.environ.get("RANGEWELL_BUILD", ROOT / "build"))
PROGRAM = BUILD / "bin" / "rangewell"

# scripts/sanitized.sh sets these for Python interpreters alone. Servers and compilers must not inherit them.
NATIVE_ENVIRONMENT = {name: os.environ[name] for name in os.environ.keys() - {"LD_PRELOAD", "LSAN_OPTIONS"}}

PATIENCE = 60.0
"""Seconds to allow for something that must happen. No test passes or fails on how soon it did."""

TRANSIENT = (rangewell.Busy, rangewell.Timeout, rangewell.Unavailable)
"""Failures that say nothing about an object."""

DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
"""Opens URLs whatever proxy the environment names."""

DEFAULTS = {"memory": "64MiB", "share_memory": True, "overcommit": True}
"""Sharing is what lets a tenant do the most, so pools with a secret are tested with it on. Tests of many tiny
objects ask for more memory than a laptop has, and never fill it."""

ANY_ID = "0123456789abcdef"
"""For a server whose pool does not matter."""

_reservations: list[socket.socket] = []


def free_address() -> str:
    """It stays bound, so no one else is given it, but a server that sets SO_REUSEADDR can listen there."""
    _reservations.append(reservation := socket.socket())
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    return f"127.0.0.1:{reservation.getsockname()[1]}"


def contents(size: int, seed: object) -> bytes:
    """Bytes that depend on `seed` alone."""
    return np.random.default_rng(list(repr(seed).encode())).bytes(size)


def run_program(
    *arguments: object, env: dict[str, str] | None = None, **options
) -> subprocess.CompletedProcess[bytes]:
    command = [str(PROGRAM), *map(str, arguments)]
    return subprocess.run(
        command, capture_output=True, timeout=2 * PATIENCE, env=NATIVE_ENVIRONMENT | (env or {}), **options
    )


def start_python(code: str, *arguments: object, **environment: str) -> subprocess.Popen[str]:
    """Runs `code` in a new interpreter, with its output piped."""
    command = [sys.executable, "-c", code, *map(str, arguments)]
    return subprocess.Popen(command, env=os.environ | environment, stdout=subprocess.PIPE, text=True)


def run_python(code: str, *arguments: object, **environment: str) -> str:
    """Returns what `code` printed. It must succeed."""
    with start_python(code, *arguments, **environment) as process:
        try:
            output = process.communicate(timeout=2 * PATIENCE)[0]
        finally:
            process.kill()
    assert process.returncode == 0, output
    return output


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
    gone = contextlib.suppress(FileNotFoundError, ProcessLookupError)
    with gone:
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with gone:
                states.add((thread / "stat").read_text().rpartition(")")[2].split()[0])
    return states - {"Z", "X"}


class LocalPool:
    """Keyword arguments are the options of `rangewell up`. Processes go by name, such as "node:0"."""

    def __init__(self, directory: Path, **options: object) -> None:
        self.directory = directory
        flags = [f"--{name.replace('_', '-')}={value}" for name, value in (DEFAULTS | options).items()]
        # As a child that stays in the foreground, `up` takes the pool down even if the tests are killed.
        self._up = subprocess.Popen(
            ["setpriv", "--pdeathsig=TERM", PROGRAM, "up", f"--dir={directory}", *flags],
            stdout=subprocess.PIPE,
            env=NATIVE_ENVIRONMENT,
        )
        assert self._up.stdout.readline(), "`rangewell up` failed"
        if options.get("detach"):
            self._up.wait(PATIENCE)
        description = json.loads((directory / "cluster.json").read_text())
        self.address: str = description["address"]
        self.id: str = description.get("pool_id", "")  # An earlier release's `up` writes none.
        self.processes: dict[str, dict] = {process["name"]: process for process in description["processes"]}
        self.custodian: dict = description["custodian"]
        self._keys = {  # Arguments of `connect`.
            name: directory / file
            for option, name, file in [("secure", "token_file", "token"), ("tls", "tls_ca_file", "ca.pem")]
            if options.get(option)
        }
        self._restarted: list[subprocess.Popen] = []
        self._ended: set[tuple[str, int]] = set()  # On a busy machine, strangers soon get these ids.

    def stop(self) -> None:
        result = run_program("down", "--dir", self.directory)
        assert result.returncode == 0, result.stderr
        self._up.communicate(timeout=PATIENCE)
        for process in self._restarted:
            process.kill()  # `down` does not know of servers that a test added.
            process.wait()

    def connect(self, namespace: str = "default") -> rangewell.Pool:
        return rangewell.connect(self.address, namespace, timeout=PATIENCE, **self._keys)

    def run(self, *arguments: object, **options) -> subprocess.CompletedProcess[bytes]:
        """Runs a client command of `rangewell` against this pool."""
        variables = {"token_file": "RANGEWELL_TOKEN_FILE", "tls_ca_file": "RANGEWELL_TLS_CA"}
        keys = {variables[name]: str(path) for name, path in self._keys.items()}
        return run_program(*arguments, env={"RANGEWELL_POOL": self.address} | keys, **options)

    def ledger_flags(self, tls_prefix: str = "--ledger-tls") -> list[str]:
        """What a meta server needs to reach the ledger, or with "--tls", what `rangewell init` needs."""
        pairs = itertools.pairwise(self.processes["meta:0"]["argv"])
        return [
            f"{flag.replace('--ledger-tls', tls_prefix)}={value}"
            for flag, value in pairs
            if flag.startswith("--ledger")
        ]

    def recover(self, *flags: str) -> subprocess.CompletedProcess[bytes]:
        """Runs `rangewell recover` on the first meta server's ledger, and agrees to its plan."""
        pairs = itertools.pairwise(self.processes["meta:0"]["argv"])
        tls = [f"{flag}={value}" for flag, value in pairs if flag in ("--tls-cert", "--tls-key")]
        return self.run("recover", "--yes", *self.ledger_flags(), *tls, *flags)

    def await_halt(self) -> str:
        """Gives the reason that a meta server states."""

        def reason() -> str:
            with self.connect() as client:
                status = client.status()
                return status["advice"][0] if status["halted"] else ""

        return eventually(reason, despite=TRANSIENT)

    def await_recovery(self, *flags: str) -> str:
        """Awaits a halt, and recovers the pool once enough nodes have come. Gives what that printed."""
        self.await_halt()
        results = []

        def recovered() -> bool:
            results.append(self.recover(*flags))
            print(results[-1].stdout.decode(), results[-1].stderr.decode())
            return results[-1].returncode == 0

        eventually(recovered)
        return results[-1].stdout.decode()

    def set_id(self, pool_id: str) -> None:
        """For the servers' next starts."""
        self.id = pool_id
        for name in self.names("meta") + self.names("node"):
            argv = self.processes[name]["argv"]
            argv[argv.index("--pool-id") + 1] = pool_id

    def names(self, role: str) -> list[str]:
        return [name for name in self.processes if name.startswith(f"{role}:")]

    def name_at(self, address: str) -> str:
        return next(name for name, process in self.processes.items() if process["listen"] == address)

    def alive(self, name: str) -> bool:
        pid = self.processes[name]["pid"]
        return (name, pid) not in self._ended and bool(thread_states(pid))

    def send(self, number: signal.Signals, *names: str) -> None:
        for name in names:
            if (name, pid := self.processes[name]["pid"]) not in self._ended:
                os.kill(pid, number)

    def kill(self, *names: str) -> None:
        self._end(signal.SIGKILL, *names)

    def terminate(self, *names: str) -> None:
        self._end(signal.SIGTERM, *names)

    def _end(self, number: signal.Signals, *names: str) -> None:
        self.send(number, *names)
        eventually(lambda: not any(map(self.alive, names)))
        self._ended.update((name, self.processes[name]["pid"]) for name in names)

    def pause(self, *names: str) -> None:
        self.send(signal.SIGSTOP, *names)
        eventually(lambda: all(thread_states(self.processes[name]["pid"]) == {"T"} for name in names))

    def resume(self, *names: str) -> None:
        self.send(signal.SIGCONT, *names)

    def await_ready(self, nodes: int | None = None) -> None:
        """Waits until every shard is served and so many nodes are up, by default all."""
        expected = len(self.names("node")) if nodes is None else nodes

        def ready() -> bool:
            with self.connect() as client:
                status = client.status()
            return status["serving"] and sum(node["up"] for node in status["nodes"]) == expected

        eventually(ready, despite=TRANSIENT)

    def etcd_tls(self) -> ssl.SSLContext:
        """What etcd asks of its clients and peers, unless the pool is `insecure`."""
        flags = dict(word.partition("=")[::2] for word in self.processes["etcd:0"]["argv"])
        context = ssl.create_default_context(cafile=flags["--trusted-ca-file"])
        context.load_cert_chain(flags["--cert-file"], flags["--key-file"])
        return context

    def ask_etcd(self, address: str, path: str, body: bytes | None = None) -> http.client.HTTPResponse:
        handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.etcd_tls())
        return urllib.request.build_opener(*handlers).open(f"https://{address}{path}", body, PATIENCE)

    def get(self, name: str, path: str, **headers: str) -> tuple[int, str]:
        """The status and text of a page at a server's HTTP address."""
        address = self.processes[name]["http"]
        is_tls = any(word.startswith("--cert-file=") for word in map(str, self.processes[name]["argv"]))
        request = urllib.request.Request(f"http://{address}{path}", headers=headers)
        try:
            with self.ask_etcd(address, path) if is_tls else DIRECT.open(request, None, PATIENCE) as answer:
                return answer.status, answer.read().decode()
        except urllib.error.HTTPError as answer:
            return answer.code, answer.read().decode()

    def await_page(self, name: str, path: str) -> None:
        eventually(lambda: self.get(name, path)[0] == 200, despite=(OSError,))

    def add_node(self, name: str, memory: int | None = None, flags: tuple[str, ...] = ()) -> None:
        """Like "node:0", in a failure domain of its own."""
        model, node = self.processes["node:0"], {"listen": free_address(), "http": free_address()}
        changes = {model["listen"]: node["listen"], model["http"]: node["http"], "node:0": name}
        if memory is not None:
            changes[model["argv"][model["argv"].index("--memory") + 1]] = str(memory)
        self.processes[name] = node | {"argv": [changes.get(word, word) for word in model["argv"]] + [*flags]}
        self.restart(name)

    def restart(self, *names: str) -> None:
        """Runs the `argv` of processes that have ended.

        Each gets a session of its own, as from `up`, since the kernel may share processors out by session.
        """
        for name in names:
            with (self.directory / f"{name.replace(':', '-')}.log").open("ab") as log:
                process = subprocess.Popen(
                    self.processes[name]["argv"],
                    stdout=log,
                    stderr=log,
                    env=NATIVE_ENVIRONMENT,
                    start_new_session=True,
                )
            self._restarted.append(process)
            self.processes[name]["pid"] = process.pid
            self._ended.discard((name, process.pid))
