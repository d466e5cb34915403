"""Another user of the host has the name of one of a pool's Unix sockets."""

import contextlib
import os
import signal
import socket
import subprocess
from collections.abc import Callable, Iterator

import pytest

from cluster.workload import assert_readable, fill
from local_pool import NATIVE_ENVIRONMENT, LocalPool, eventually, run_program, start_python, thread_states

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can become another user")

NODE = "node:0"
ONE_NODE = {"nodes": 1, "replicas": 1, "metas": 1}

HOLD_AS_ANOTHER = """
import os, signal, socket, sys
os.setuid(65534)
name, kind, manner = "\\0rangewell/" + sys.argv[1], int(sys.argv[2]), sys.argv[3]
held, filler = socket.socket(socket.AF_UNIX, kind), socket.socket(socket.AF_UNIX, kind)
held.bind(name)
if manner != "bound":
    held.listen(0 if manner == "full" else 1000)
if manner == "full":
    filler.connect(name)
print("held", flush=True)
signal.alarm(600)
signal.pause()
"""


@contextlib.contextmanager
def taken(name: str, kind: int = socket.SOCK_SEQPACKET, manner: str = "listening") -> Iterator[None]:
    with start_python(HOLD_AS_ANOTHER, name, int(kind), manner) as other:
        try:
            assert other.stdout and other.stdout.readline() == "held\n"
            yield
        finally:
            other.kill()


def start_node(cluster: LocalPool) -> None:
    cluster.restart(NODE)
    cluster.await_page(NODE, "/readyz")


@pytest.mark.parametrize("manner", ["bound", "listening", "full"])
def test_a_node_keeps_its_memory(start_pool: Callable[..., LocalPool], manner: str) -> None:
    cluster = start_pool(**ONE_NODE)
    objects = fill(cluster, count=2)
    with taken(f"kept/{cluster.processes[NODE]['listen']}", manner=manner):
        cluster.terminate(NODE)
        start_node(cluster)
        assert_readable(cluster, objects)
        cluster.terminate(NODE)
    start_node(cluster)  # The name is free again.
    assert_readable(cluster, objects)


def test_a_custodian_starts_and_is_found(start_pool: Callable[..., LocalPool]) -> None:
    cluster = start_pool(**ONE_NODE)
    objects, argv = fill(cluster, count=2), cluster.custodian["argv"]
    os.kill(cluster.custodian["pid"], signal.SIGKILL)
    eventually(lambda: not thread_states(cluster.custodian["pid"]))
    with (
        taken(f"custodian/{argv[2]}"),
        subprocess.Popen(argv, stderr=subprocess.PIPE, env=NATIVE_ENVIRONMENT) as custodian,
    ):
        try:
            assert custodian.stderr and any(b"is ready" in line for line in custodian.stderr)
            assert b"running already" in run_program(*argv[1:]).stderr
            cluster.terminate(NODE)
            start_node(cluster)
            assert_readable(cluster, objects)
        finally:
            custodian.kill()


@pytest.mark.parametrize("secure", [False, True])
def test_a_node_starts_and_its_hosts_clients_reach_it(
    start_pool: Callable[..., LocalPool], secure: bool
) -> None:
    cluster = start_pool(**ONE_NODE, secure=secure)
    objects = fill(cluster, count=2)
    cluster.terminate(NODE)
    with taken(cluster.processes[NODE]["listen"], socket.SOCK_STREAM):
        start_node(cluster)
        assert_readable(cluster, objects)
