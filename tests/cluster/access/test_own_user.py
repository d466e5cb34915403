"""A pool without a secret serves only the user who started it."""

import os
from collections.abc import Callable

import pytest

import rangewell
from cluster.secured import logs
from local_pool import PATIENCE, LocalPool, eventually, run_program, run_python, start_python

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

# Stands at an address until it has had two connections, and counts the bytes that they brought.
LISTEN_AS_ANOTHER = """
import contextlib, encodings.idna, os, socket, sys, time
os.setuid(65534)
host, port = sys.argv[1].split(":")
if sys.argv[2] == "unix":
    server = socket.socket(socket.AF_UNIX)
    server.bind("\\0rangewell/" + sys.argv[1])
    server.listen()
else:
    server = socket.create_server((host, int(port)))
server.settimeout(60)
print("listening", flush=True)
time.sleep(0.3)  # Until it accepts a connection, the kernel may list that as root's.
heard = b""
for _ in range(2):
    with contextlib.suppress(ConnectionResetError):
        heard += server.accept()[0].recv(100)
print(len(heard))
"""

VISIT_ETCD_AS_ANOTHER = """
import encodings.idna, http.client, os, ssl, sys
os.setuid(65534)
for etcd in (
    http.client.HTTPConnection(sys.argv[1]),
    http.client.HTTPSConnection(sys.argv[1], context=ssl._create_unverified_context()),
):
    try:
        etcd.request("POST", sys.argv[2], '{"key": "AA==", "range_end": "AA=="}')
        print(etcd.getresponse().status in (200, 405))
    except (OSError, http.client.HTTPException):
        print(False)
"""

FORWARD_AS_ANOTHER = """
import encodings.idna, os, socket, sys, threading
os.setuid(65534)
server = socket.create_server(("127.0.0.1", 0))
print(server.getsockname()[1], flush=True)
def pump(source, sink):
    while data := source.recv(65536):
        sink.sendall(data)
while True:
    near = server.accept()[0]
    far = socket.create_connection(sys.argv[1].split(":"))
    for ends in (near, far), (far, near):
        threading.Thread(target=pump, args=ends, daemon=True).start()
"""


@needs_root
def test_a_node_sends_nothing_to_another_user_at_a_stopped_servers_port(
    start_pool: Callable[..., LocalPool],
) -> None:
    cluster = start_pool(nodes=1, replicas=1, metas=1)
    cluster.kill("meta:0")
    assert run_python(LISTEN_AS_ANOTHER, cluster.address, "tcp") == "listening\n0\n"
    cluster.restart("meta:0")
    cluster.await_ready()


@needs_root
@pytest.mark.parametrize("kind", ["tcp", "unix"])
def test_nor_does_a_client_at_a_stopped_nodes_address(
    start_pool: Callable[..., LocalPool], kind: str
) -> None:
    cluster = start_pool(nodes=1, replicas=1, metas=1)
    if kind == "unix" and os.environ.get("RANGEWELL_SHARED_MEMORY") == "0":
        pytest.skip("the client dials no Unix socket")
    with cluster.connect() as pool:
        pool.put("k", b"private", PATIENCE)
        pool.read("k", timeout=PATIENCE)
        cluster.pause("meta:0")  # So that the client goes on believing in the node.
        cluster.kill("node:0")
        with start_python(LISTEN_AS_ANOTHER, cluster.processes["node:0"]["listen"], kind) as other:
            assert other.stdout and other.stdout.readline() == "listening\n"
            while other.poll() is None:
                with pytest.raises(rangewell.Error):
                    pool.read("k", timeout=0.5)
                cluster.resume("meta:0")
            assert other.stdout.read() == "0\n"


@needs_root
@pytest.mark.parametrize("host", ["127.0.0.1", "localhost", "0.0.0.0"])
def test_a_client_trusts_another_users_server_only_when_told_to(
    start_pool: Callable[..., LocalPool], host: str
) -> None:
    cluster = start_pool(nodes=1, replicas=1, metas=1, insecure=True)
    with start_python(FORWARD_AS_ANOTHER, cluster.address) as other:
        try:
            assert other.stdout
            command = "status", f"--pool={host}:{other.stdout.readline().strip()}"
            refused = run_program(*command)
            assert refused.returncode != 0
            assert b"another user, uid 65534" in refused.stderr
            eventually(lambda: run_program(*command, env={"RANGEWELL_INSECURE": "1"}).returncode == 0)
        finally:
            other.kill()


@needs_root
@pytest.mark.parametrize("insecure", [False, True])
def test_another_user_cannot_reach_a_local_etcd(start_pool: Callable[..., LocalPool], insecure: bool) -> None:
    etcd = start_pool(nodes=1, replicas=1, metas=1, ledger="etcd", insecure=insecure).processes["etcd:0"]
    [peer] = [word.partition("//")[2] for word in etcd["argv"] if "listen-peer" in word]
    for address, path in (etcd["listen"], "/v3/kv/range"), (peer, "/members"):
        assert run_python(VISIT_ETCD_AS_ANOTHER, address, path) == f"{insecure}\nFalse\n"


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
