"""Bits flip between two processes. That may cost a retry, and never gives a wrong answer."""

import pytest

from cluster.proxy import put_behind_proxy
from cluster.raw_peer import (
    READ_HEADER_BYTES,
    RawPeer,
    field,
    frame,
    greeting,
)
from cluster.secured import replace
from local_pool import PATIENCE, TRANSIENT, contents, eventually, run_program

GET_MAP, UNKNOWN = 15, 2000


def flipped(data: bytes, at: int, bit: int = 1) -> bytes:
    return data[:at] + bytes([data[at] ^ bit]) + data[at + 1 :]


class FlipOnce:
    """Damages the first block that contains `needle`, so many bytes after that begins."""

    def __init__(self, needle: bytes, index: int, bit: int = 1) -> None:
        self.needle, self.index, self.bit, self.done = needle, index, bit, False

    def __call__(self, data: bytes) -> bytes:
        at = data.find(self.needle)
        if at < 0 or self.done:
            return data
        self.done = True
        return flipped(data, at + self.index, self.bit)


def test_a_damaged_offset_does_not_read_other_bytes(start_pool):
    """Zeros add nothing to a CRC wherever they lie, so the part's own checksum cannot tell."""
    cluster = start_pool(nodes=1, replicas=1, metas=1)
    data = b"".join(contents(2048, layer) + bytes(2048) for layer in range(64))
    with put_behind_proxy(cluster, "node:0") as proxy, cluster.connect() as pool:
        pool.put("layers", data, timeout=PATIENCE)
        proxy.up = flip = FlipOnce(b"\x80\x40\xd0\x0f", 1, 0x10)  # 8192 becomes 10240.
        assert pool.read("layers", [(8192, 2000)], timeout=PATIENCE) == data[8192:10192]
        assert flip.done


@pytest.mark.parametrize("call", ["read", "remove"])
def test_a_damaged_key_does_not_name_another_object(start_pool, call):
    cluster = start_pool(nodes=1, replicas=1, metas=1)
    with put_behind_proxy(cluster, "meta:0") as proxy:
        with cluster.connect() as pool:
            for key in ("chat-10", "chat-11"):
                eventually(lambda key=key: pool.put(key, key.encode()) or True, despite=TRANSIENT)
        with cluster.connect() as pool:
            proxy.up = flip = FlipOnce(b"chat-10", 6)
            if call == "read":
                assert pool.read("chat-10", timeout=PATIENCE) == b"chat-10"
            else:
                assert pool.remove("chat-10", timeout=PATIENCE)
                assert pool.stat_many(["chat-10"], timeout=PATIENCE) == [None]
            assert flip.done
            assert pool.read("chat-11", timeout=PATIENCE) == b"chat-11"


def test_a_damaged_answer_is_not_taken_for_a_refusal(start_pool):
    cluster = start_pool(nodes=1, replicas=1, metas=1)
    with put_behind_proxy(cluster, "node:0") as proxy, cluster.connect() as pool:
        pool.put("k", b"the bytes", timeout=PATIENCE)
        for index in range(READ_HEADER_BYTES):
            proxy.down = flip = FlipOnce(b"the bytes", index - READ_HEADER_BYTES, 8)  # OK becomes DENIED.
            assert pool.read("k", timeout=PATIENCE) == b"the bytes"
            assert flip.done
            assert pool.counters()["retries"] > index


@pytest.mark.parametrize("kind", [GET_MAP, UNKNOWN], ids=["served", "refused"])
def test_no_damaged_frame_is_answered(shared_pool, kind):
    address = shared_pool.processes["meta:0"]["listen"]
    request = frame(field(1, 1) + field(kind, b""))
    with RawPeer(address) as peer:
        peer.send(greeting() + request)
        peer.hear_hello()
        assert peer.hear()[1] == 1
    for at in range(len(request)):
        with RawPeer(address) as peer:
            peer.send(greeting() + flipped(request, at))
            assert len(peer.receive()) <= len(greeting())


def test_a_damaged_handshake_is_not_a_denial(start_pool):
    cluster = start_pool(nodes=1, replicas=1, metas=1, secure=True)
    with put_behind_proxy(cluster, "node:0") as proxy:
        with cluster.connect() as pool:
            pool.put("k", b"the bytes", timeout=PATIENCE)
        with cluster.connect() as pool:
            proxy.down = flip = FlipOnce(b"RNGW", 20)  # In the server's nonce.
            assert pool.read("k", timeout=PATIENCE) == b"the bytes"
            assert flip.done


@pytest.mark.parametrize(
    ("kind", "start", "indexes"), [("secure", b"RNGW", range(6)), ("tls", b"\x16\x03\x01", range(12))]
)
def test_damage_to_a_clients_opening_is_not_a_denial(start_pool, kind, start, indexes):
    cluster = start_pool(nodes=1, replicas=1, metas=1, **{kind: True})
    with put_behind_proxy(cluster, "node:0") as proxy:
        for index in indexes:
            with cluster.connect() as pool:
                proxy.up = flip = FlipOnce(start, index)
                assert pool.put(f"k{index}", b"the bytes", timeout=PATIENCE)
                assert flip.done


@pytest.mark.parametrize("resumed", [False, True])
def test_a_damaged_tls_handshake_is_not_a_denial(start_pool, tmp_path, resumed):
    cluster = start_pool(nodes=1, replicas=1, metas=1, tls=True)
    if not resumed:  # With the meta server's certificate, the node would take that one's ticket.
        assert run_program("certs", tmp_path / "own", "127.0.0.1").returncode == 0
        authorities = cluster.directory / "ca.pem"
        replace(authorities, authorities.read_text(), (tmp_path / "own/ca.pem").read_text())
        argv = cluster.processes["node:0"]["argv"]
        for flag, file in ("--tls-cert", "own/cert.pem"), ("--tls-key", "own/key.pem"):
            argv[argv.index(flag) + 1] = str(tmp_path / file)
    with put_behind_proxy(cluster, "node:0") as proxy:
        with cluster.connect() as pool:
            pool.put("k", b"the bytes", timeout=PATIENCE)
        # The record's type and version, the server's nonce, and its certificate or else its Finished.
        for index in (0, 1, 20, 200 if resumed else 400):
            with cluster.connect() as pool:
                proxy.down = flip = FlipOnce(b"\x16\x03\x03", index)
                assert pool.read("k", timeout=PATIENCE) == b"the bytes"
                assert flip.done


def reset(_: bytes) -> bytes:
    raise OSError


@pytest.mark.parametrize("fault", [lambda data: flipped(data, 500), reset], ids=["flips", "resets"])
def test_a_read_that_gets_further_each_time_does_not_give_up(start_pool, fault):
    cluster = start_pool(nodes=1, replicas=1, metas=1)
    data, passed, faults = contents(24 << 20, "long"), 0, 0

    def once_a_megabyte(block: bytes) -> bytes:
        nonlocal passed, faults
        passed += len(block)
        if passed < 1 << 20 or len(block) <= 500:
            return block
        passed, faults = 0, faults + 1
        return fault(block)

    with put_behind_proxy(cluster, "node:0") as proxy, cluster.connect() as pool:
        pool.put("k", data, timeout=PATIENCE)
        proxy.down = once_a_megabyte
        assert pool.read("k", timeout=PATIENCE) == data
    assert faults > 8
