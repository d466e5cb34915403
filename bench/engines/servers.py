"""Starts the stores that the engines' benchmarks compare, each with one replica."""

import contextlib
import json
import os
import socket
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
# As in bench/closed/mooncake.cc.
MOONCAKE = {"MC_TCP_BIND_ADDRESS": "127.0.0.1", "MC_TCP_ENABLE_CONNECTION_POOL": "1"}
MOONCAKE |= {"MC_TCP_SLICE_SIZE": "1048576", "MC_STORE_CLIENT_METRIC": "0"}


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


@contextlib.contextmanager
def running(
    log: Path, ready: str, *command: object, patience: float = 30, **environment: str
) -> Iterator[None]:
    """Runs a server, from when its log says `ready`."""
    with log.open("w") as output:
        process = subprocess.Popen(
            map(str, command), stdout=output, stderr=output, env=os.environ | environment
        )
    try:
        deadline = time.monotonic() + patience
        while ready not in log.read_text(errors="replace"):
            if process.poll() is not None or time.monotonic() > deadline:
                sys.exit(f"{command[0]} did not start:\n{log.read_text(errors='replace')}")
            time.sleep(0.02)
        yield
    finally:
        process.terminate()
        process.wait()


def mooncake_packages() -> Path:
    (packages,) = (ROOT / ".venv-mooncake/lib").glob("python*/site-packages")
    return packages


def run_mooncake(servers: contextlib.ExitStack, folder: Path, memory: int, segments: int = 1) -> str:
    """Returns its master's address."""
    port = free_port()
    options = ["--rpc_address=127.0.0.1", f"--rpc_port={port}", f"--metrics_port={free_port()}"]
    options += ["--metrics_host=127.0.0.1", "--enable_metric_reporting=false"]
    master = mooncake_packages() / "mooncake/mooncake_master"
    servers.enter_context(running(folder / "master.log", "started", master, *options))
    command = [ROOT / ".venv-mooncake/bin/python", Path(__file__).with_name("mooncake_plugin.py")]
    for index in range(segments):
        arguments = [f"127.0.0.1:{port}", memory // segments]
        servers.enter_context(running(folder / f"{index}.log", "\nmounted", *command, *arguments, **MOONCAKE))
    return f"127.0.0.1:{port}"


def run_rangewell(servers: contextlib.ExitStack, folder: Path, memory: int) -> dict:
    """Returns its cluster.json."""
    options = ["--nodes=1", "--metas=1", "--replicas=1", f"--memory={memory}", f"--dir={folder}/pool"]
    servers.enter_context(
        running(folder / "up.log", "127.0.0.1", ROOT / "build/bin/rangewell", "up", *options)
    )
    return json.loads((folder / "pool/cluster.json").read_text())
