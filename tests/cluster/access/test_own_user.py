"""A pool without a secret serves only the user who started it."""

import os
import socket
from collections.abc import Callable

import pytest

from cluster.secured import logs
from local_pool import PATIENCE, LocalPool, eventually, run_program, run_python

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can become another user")

CONNECT_AS_ANOTHER = """
import os, sys, rangewell
os.setuid(65534)
try:
    rangewell.connect(sys.argv[1], timeout=60).close()
except rangewell.Denied as error:
    print(error)
"""

# It changes its user once the meta server has admitted it, so only the node can stop it.
USE_A_NODE_AS_ANOTHER = """
import os, sys, rangewell
with rangewell.connect(sys.argv[1], timeout=60) as pool:
    os.setuid(65534)
    for call in lambda: pool.read("k", timeout=1), lambda: pool.put("new", bytes(1 << 20), timeout=1):
        try:
            call()
        except rangewell.Error:
            print("failed")
"""


@needs_root
@pytest.mark.parametrize("shared_memory", ["0", "1"])
def test_no_server_admits_another_user(start_pool: Callable[..., LocalPool], shared_memory: str) -> None:
    cluster = start_pool(nodes=1, replicas=1, metas=1)
    with cluster.connect() as pool:
        pool.put("k", b"private" * 100_000, PATIENCE)
        assert "only its own user" in run_python(CONNECT_AS_ANOTHER, cluster.address)
        outcomes = run_python(USE_A_NODE_AS_ANOTHER, cluster.address, RANGEWELL_SHARED_MEMORY=shared_memory)
        assert outcomes.split() == ["failed", "failed"]
        eventually(lambda: "turned away" in logs(cluster)["node:0"])
        assert pool.stat_many(["new"], timeout=PATIENCE) == [None]
        assert pool.read("k", timeout=PATIENCE) == b"private" * 100_000
    assert cluster.get("meta:0", "/")[0] == 200


@needs_root
def test_nor_after_its_certificates_have_changed(start_pool: Callable[..., LocalPool]) -> None:
    cluster = start_pool(nodes=1, replicas=1, metas=1, tls=True)
    authority = cluster.directory / "ca.pem"
    with authority.open("a") as file:
        file.write("\n")
    eventually(lambda: "the new ones are in use" in logs(cluster)["meta:0"])
    authority.chmod(0o644)
    code = f"import os; os.chdir({str(cluster.directory)!r})" + CONNECT_AS_ANOTHER
    assert "only its own user" in run_python(code, cluster.address, RANGEWELL_TLS_CA="ca.pem")


def test_a_node_does_not_start_while_its_sockets_name_is_taken(start_pool: Callable[..., LocalPool]) -> None:
    cluster = start_pool(nodes=1, replicas=1, metas=1)
    cluster.kill("node:0")
    with socket.socket(socket.AF_UNIX) as other:
        other.bind(f"\0rangewell/{cluster.processes['node:0']['listen']}")
        result = run_program(*cluster.processes["node:0"]["argv"][1:])
    assert result.returncode == 3
    assert b"who has that name" in result.stderr
