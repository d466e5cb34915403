"""A pool whose every connection is encrypted."""

import functools
import os
import re
import select
import socket
import ssl
import time
import urllib.request

import pytest

import rangewell
from cluster.proxy import Proxy
from cluster.raw_peer import RawPeer, greeting
from cluster.secured import connect_to, logs, output_of, pass_on, serving
from cluster.workload import outlast_confirmations
from local_pool import NATIVE_ENVIRONMENT, PATIENCE, TRANSIENT, LocalPool, contents, eventually, run_program


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    cluster = LocalPool(tmp_path_factory.mktemp("tls-pool"), secure=True, tls=True, ledger="etcd")
    yield cluster
    cluster.stop()


def trusting(cluster) -> ssl.SSLContext:
    return ssl.create_default_context(cafile=cluster.directory / "ca.pem")


def connect(cluster, address=None, **options):
    return rangewell.connect(
        address or cluster.address, token_file=cluster.directory / "token", timeout=PATIENCE, **options
    )


def test_reads_are_exact(cluster):
    data = contents(20_000_003, "tls")
    with cluster.connect() as client:
        assert client.put("k", [data[:5], data[5:70_000], data[70_000:]], timeout=PATIENCE)
        for _ in range(8):  # Often enough that a node would lend its pages to a plain socket.
            assert client.read("k", timeout=PATIENCE) == data
        for length in [1, 9_830, 16_384, 200_001]:
            expected = b"".join(data[start : start + length] for start in range(7, 80 * 250_000, 250_000))
            assert client.read("k", rangewell.strided(7, length, 250_000, 80), timeout=PATIENCE) == expected
    assert cluster.run("read", "k", "3:1000").stdout == data[3:1003]


def test_repair_and_takeover(start_pool):
    cluster = start_pool(secure=True, tls=True)
    data = contents(3_000_000, "repaired")
    with cluster.connect() as client:
        client.put("k", data, timeout=PATIENCE)
        first, second = client.stat("k").holders
        cluster.kill(cluster.name_at(first), "meta:0")
        eventually(lambda: set(client.stat("k").holders) - {first, second}, despite=TRANSIENT)
        cluster.kill(cluster.name_at(second))
        assert eventually(lambda: client.read("k"), despite=TRANSIENT) == data


def test_only_tls_1_3(cluster):
    for name in ["node:0", "meta:0"]:
        address, context = cluster.processes[name]["listen"], trusting(cluster)
        with context.wrap_socket(connect_to(address), server_hostname="localhost") as connection:
            assert connection.version() == "TLSv1.3"
        context.maximum_version = ssl.TLSVersion.TLSv1_2
        with pytest.raises(ssl.SSLError, match="PROTOCOL_VERSION"):
            context.wrap_socket(connect_to(address), server_hostname="localhost")


@pytest.mark.parametrize("cut", [4, 1], ids=["whole", "split"])
def test_a_hello_that_announces_too_much_is_not_waited_for(cluster, cut):
    header = b"\x01\x02\x00\x00"  # A ClientHello of 128 KiB, which OpenSSL would make room for.
    records = [b"\x16\x03\x01\x00" + bytes([cut]) + header[at : at + cut] for at in range(0, 4, cut)]
    address = cluster.processes["meta:0"]["listen"]
    with connect_to(address) as patient, connect_to(address) as greedy:
        patient.sendall(b"\x16\x03\x01\x00\x04\x01\x00\x02\x00")
        greedy.sendall(b"".join(records))
        # Strangers are closed after 5 s in any case, but then the one who came first goes first.
        assert select.select([patient, greedy], [], [], PATIENCE)[0] == [greedy]


def test_tls_does_not_stand_in_for_a_token(cluster):
    address = cluster.processes["node:0"]["listen"]
    with RawPeer(trusting(cluster).wrap_socket(connect_to(address), server_hostname="localhost")) as peer:
        peer.send(greeting())
        assert b"needs a token" in peer.hear_hello()[4]


def test_tls_on_one_side_only(cluster, shared_pool):
    with pytest.raises(rangewell.Denied, match="the peer uses TLS"):
        connect(cluster)
    with pytest.raises(rangewell.Denied, match="the peer does not"):
        rangewell.connect(shared_pool.address, tls_ca_file=cluster.directory / "ca.pem", timeout=PATIENCE)


def test_wrong_certificates(cluster, tmp_path):
    output_of("certs", tmp_path, "elsewhere.example")
    with pytest.raises(rangewell.Denied, match="issuer"):
        connect(cluster, tls_ca_file=tmp_path / "ca.pem")

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "cert.pem", tmp_path / "key.pem")
    with serving(lambda connection: context.wrap_socket(connection, server_side=True).close()) as address:
        for name in [address, address.replace("127.0.0.1", "localhost")]:
            with pytest.raises(rangewell.Denied, match="mismatch"):
                connect(cluster, name, tls_ca_file=tmp_path / "ca.pem")


def test_a_go_between_with_a_valid_certificate_cannot_pass_proofs_on(cluster):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(cluster.directory / "cert.pem", cluster.directory / "key.pem")
    context.num_tickets = 0

    def go_between(connection):
        meta = connect_to(cluster.processes["meta:0"]["listen"])
        with (
            context.wrap_socket(connection, server_side=True) as client,
            trusting(cluster).wrap_socket(meta, server_hostname="localhost") as server,
        ):
            pass_on(client, server, [])

    with serving(go_between) as address, pytest.raises(rangewell.Denied, match="impostor"):
        connect(cluster, address, tls_ca_file=cluster.directory / "ca.pem")


def test_etcd_and_the_meta_servers_check_each_other(cluster, tmp_path):
    address, context = cluster.processes["etcd:0"]["listen"], trusting(cluster)
    with pytest.raises(OSError):
        urllib.request.urlopen(f"https://{address}/version", context=context, timeout=PATIENCE)
    context.load_cert_chain(cluster.directory / "cert.pem", cluster.directory / "key.pem")
    with urllib.request.urlopen(f"https://{address}/version", context=context, timeout=PATIENCE) as answer:
        assert b"etcdserver" in answer.read()

    output_of("certs", tmp_path)
    init = ["init", f"--ledger=etcd:{address}", f"--tls-ca={tmp_path}/ca.pem", "--timeout=0.1"]
    assert b"certificate verify failed" in run_program(*init).stderr


def test_etcds_first_answer_may_come_together_with_its_session_ticket(cluster):
    class Gathering(Proxy):
        def _receive(self, source: socket.socket) -> bytes:
            source.recv(1, socket.MSG_PEEK)
            time.sleep(0.1)
            return super()._receive(source)

    with Gathering(cluster.processes["etcd:0"]["listen"]) as proxy:
        tls = [f"--tls-{name}={cluster.directory}/{name}.pem" for name in ("ca", "cert", "key")]
        refusal = run_program("init", f"--ledger=etcd:{proxy.address}", f"--timeout={PATIENCE / 2}", *tls)
    assert b"already holds the pool" in refusal.stderr


def test_init_refuses_a_ledger_with_a_pool_though_its_first_read_fails(cluster: LocalPool) -> None:
    began = functools.cache(time.monotonic)

    def reset_at_first(data: bytes) -> bytes:
        if time.monotonic() < began() + 3:  # Longer than one read may take.
            raise OSError
        return data

    with Proxy(cluster.processes["etcd:0"]["listen"]) as proxy:
        proxy.up = reset_at_first
        tls = [f"--tls-{name}={cluster.directory}/{name}.pem" for name in ("ca", "cert", "key")]
        refusal = run_program("init", f"--ledger=etcd:{proxy.address}", *tls)
    assert b"already holds the pool" in refusal.stderr


def test_certificates_are_replaced_without_a_restart(start_pool, tmp_path):
    cluster = start_pool(tls=True)
    old_authority = tmp_path / "old.pem"
    old_authority.write_text((cluster.directory / "ca.pem").read_text())
    output_of("certs", "--replace", cluster.directory)
    eventually(lambda: all("new ones are in use" in log for log in logs(cluster).values()))

    def round_trip():
        with cluster.connect() as client:
            client.put("k", b"x", replicas=3)
            return client.read("k") == b"x"

    eventually(round_trip, despite=(rangewell.Denied, *TRANSIENT))
    for name in cluster.names("meta"):
        with pytest.raises(rangewell.Denied):
            rangewell.connect(cluster.processes[name]["listen"], tls_ca_file=old_authority, timeout=PATIENCE)


@pytest.mark.parametrize("fault", ["mismatch", "issuer"])
def test_a_certificate_that_peers_would_refuse_leaves_the_old_in_force(start_pool, tmp_path, fault):
    cluster = start_pool(tls=True)
    new = tmp_path / "new"
    output_of("certs", new, "10.9.9.9" if fault == "mismatch" else "127.0.0.1")
    if fault == "mismatch":
        (new / "ca.pem").write_text((new / "ca.pem").read_text() + (cluster.directory / "ca.pem").read_text())
        (new / "ca.pem").rename(cluster.directory / "ca.pem")
    for name in "key.pem", "cert.pem":
        (new / name).rename(cluster.directory / name)
    for name in *cluster.names("node"), *cluster.names("meta"):
        log = cluster.directory / f"{name.replace(':', '-')}.log"
        eventually(lambda log=log: re.search(f"peers would refuse.*{fault}", log.read_text()))
    with cluster.connect() as client:
        eventually(lambda: [client.put("k", b"x", replicas=3)], despite=TRANSIENT)


def hello_asking_for(group: int, share: bytes) -> bytes:
    def sized(digits: int, data: bytes) -> bytes:
        return len(data).to_bytes(digits, "big") + data

    name = group.to_bytes(2, "big")
    extensions = {43: sized(1, b"\3\4"), 10: sized(2, name), 13: sized(2, b"\4\3\x08\4")}
    extensions[51] = sized(2, name + sized(2, share))
    body = b"\3\3" + bytes(32) + sized(1, b"") + sized(2, b"\x13\1") + sized(1, b"\0")
    body += sized(2, b"".join(kind.to_bytes(2, "big") + sized(2, data) for kind, data in extensions.items()))
    return b"\x16\3\1" + sized(2, b"\1" + sized(3, body))


def test_a_stranger_cannot_ask_for_a_costly_key_exchange(start_pool, monkeypatch):
    monkeypatch.setitem(NATIVE_ENVIRONMENT, "OPENSSL_CONF", os.devnull)  # Some systems' own rules it out.
    cluster = start_pool(nodes=1, replicas=1, metas=1, secure=True, tls=True)
    x25519, ffdhe8192 = (29, b"\x09" + bytes(31)), (260, (4).to_bytes(1024, "big"))
    for server in cluster.processes.values():
        for group, accepted in [(x25519, True), (ffdhe8192, False)]:
            with RawPeer(server["listen"]) as stranger:
                stranger.send(hello_asking_for(*group))
                assert (stranger.receive(1) == b"\x16") == accepted


def test_the_authority_is_changed_as_the_documents_say(start_pool, tmp_path):
    cluster = start_pool(nodes=1, replicas=1, metas=1, tls=True, ledger="etcd")
    output_of("certs", tmp_path / "new")
    new = {file.name: file.read_text() for file in (tmp_path / "new").iterdir()}

    def replace(files: dict[str, str]) -> None:
        cluster.pause(*cluster.processes)  # So that none sees a certificate without its key.
        for name, text in files.items():
            (cluster.directory / name).write_text(text)
        cluster.resume(*cluster.processes)

    def await_put(key: str) -> None:
        def put() -> bool:
            with cluster.connect() as client:
                return client.put(key, b"x") or True

        eventually(put, despite=(rangewell.Denied, *TRANSIENT))

    def restart_etcd(step: str) -> None:
        for member in cluster.names("etcd"):
            cluster.kill(member)
            cluster.restart(member)
            outlast_confirmations()
            await_put(f"{step} {member}")

    await_put("before")
    replace({"ca.pem": (cluster.directory / "ca.pem").read_text() + new["ca.pem"]})
    restart_etcd("both")
    replace({name: new[name] for name in ("cert.pem", "key.pem")})
    replace({"ca.pem": new["ca.pem"]})
    restart_etcd("new")
    with cluster.connect() as client:
        assert client.read("before", timeout=PATIENCE) == b"x"
