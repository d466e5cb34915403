"""A node may reuse its pages as soon as it has hung up on their reader, so no reader keeps a put out."""

import contextlib
import os
import socket
import struct

import pytest

import rangewell
from cluster.api.test_shared_memory import ending_of, metric, reader_stopped_in_mid_read, used
from cluster.raw_peer import OK, RawPeer, field, frame, greeting, version_id
from cluster.secured import make_token
from local_pool import PATIENCE, LocalPool, eventually
from security.attacker import READ
from security.local_peer import LocalPeer
from security.test_shared_memory import revoke_spy

MIB = 1 << 20
SIZE = 12 * MIB
LENT = 32  # A flag in the header of a read's answer.
NONSENSE = frame(b"\xff" * 8)


@pytest.fixture
def cluster(start_pool) -> LocalPool:
    return start_pool(metas=1, nodes=1, replicas=1, secure=True, memory="32MiB")


@pytest.fixture
def open_cluster(start_pool) -> LocalPool:
    return start_pool(metas=1, nodes=1, replicas=1, memory="32MiB")


def request(version: str, length: int, seconds: float = 10) -> bytes:
    extents = bytes([0]) + field(1, length)[1:] + bytes([0, 1])
    return frame(
        field(READ, field(1, version_id(version)) + field(2, extents) + field(3, int(seconds * 1e6)))
    )


def dial(cluster: LocalPool, kind: type[RawPeer]) -> RawPeer:
    node = cluster.processes["node:0"]["listen"]
    if kind is LocalPeer:
        return LocalPeer(node, make_token(cluster, "read", "ours", name="spy"))
    peer = RawPeer(node)
    peer.send(greeting())
    return peer


def reset(reader: RawPeer) -> None:
    reader.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    reader.socket.close()


def await_end_of_answer(cluster: LocalPool) -> None:
    eventually(lambda: metric(cluster, "read_wait_seconds_count") == metric(cluster, "reads_total"))


@pytest.mark.parametrize(("ending", "length"), [("reset", MIB), ("reset", SIZE), ("hang up", MIB)])
def test_bytes_in_a_socket_outlast_its_connection(open_cluster, ending, length):
    """The bytes wait in a pipe, as they do in a proxy that splices."""
    cluster = open_cluster
    out_of_pipe, into_pipe = os.pipe()
    with cluster.connect("ours") as writer, dial(cluster, RawPeer) as reader:
        writer.put("k", b"A" * SIZE, PATIENCE)
        reader.send(request(writer.stat("k", PATIENCE).version, length))
        reader.hear_hello()
        answer, flags = reader.hear_read_header()
        assert answer == OK and not flags & LENT
        reader.socket.setblocking(True)
        waiting = os.splice(reader.socket.fileno(), into_pipe, 32 << 10)
        if ending == "reset":
            reset(reader)
        else:
            reader.socket.shutdown(socket.SHUT_WR)
            reader.receive(SIZE)
        await_end_of_answer(cluster)

        assert writer.remove("k", PATIENCE)
        for key in range(2):
            assert writer.put(str(key), b"B" * SIZE, PATIENCE)
    with open(out_of_pipe, "rb") as pipe, open(into_pipe, "wb"):
        assert pipe.read(waiting) == b"A" * waiting


@pytest.mark.parametrize("ending", ["nonsense", "revocation"])
def test_pages_in_shared_memory_are_freed_when_the_node_ends_the_connection(cluster, ending):
    with cluster.connect("ours") as writer, dial(cluster, LocalPeer) as reader:
        writer.put("k", b"A" * SIZE, PATIENCE)
        reader.send_inline(request(writer.stat("k", PATIENCE).version, SIZE))
        assert reader.receive_answer(SIZE) == OK
        assert writer.remove("k", PATIENCE)
        assert used(cluster) >= SIZE
        if ending == "revocation":
            revoke_spy(cluster)
        reader.send_inline(NONSENSE if ending == "nonsense" else b"\0")
        assert reader.receive() == b""
        eventually(lambda: used(cluster) == 0)


def fill(cluster: LocalPool, count: int) -> list[tuple[str, int]]:
    """Returns the versions and sizes."""
    keys = [f"old{i}" for i in range(count)]
    with cluster.connect("ours") as pool:
        for key in keys:
            pool.put(key, bytes(28 * MIB // count), PATIENCE)
        return [(info.version, info.size) for info in pool.stat_many(keys, PATIENCE)]


def assert_nearly_all_is_to_be_had(cluster: LocalPool, data: bytes = bytes(30 * MIB)) -> None:
    """The readers are cut off by one attempt, and on a busy machine may not have gone by the next few."""
    with cluster.connect("ours") as pool:
        for _ in range(5):
            with contextlib.suppress(rangewell.Busy):
                assert pool.put("new", data, PATIENCE)
                return
    pytest.fail("every put was refused")


def assert_half_is_to_be_had_at_once(cluster: LocalPool) -> None:
    with cluster.connect("ours") as pool:
        assert pool.put("new", bytes(16 * MIB), PATIENCE)


@pytest.mark.parametrize("assert_room", [assert_half_is_to_be_had_at_once, assert_nearly_all_is_to_be_had])
@pytest.mark.parametrize("count", [1, 4, 28])
def test_readers_that_hang_up_keep_no_put_out(open_cluster, count, assert_room):
    for version, size in fill(open_cluster, count):
        with dial(open_cluster, RawPeer) as reader:
            reader.send(request(version, size))
            reader.hear_hello()
            assert reader.hear_read_header()[0] == OK
            reset(reader)
    await_end_of_answer(open_cluster)
    assert_room(open_cluster)


@pytest.mark.parametrize("count", [1, 4])
@pytest.mark.parametrize(("secure", "half"), [(False, True), (False, False), (True, False)])
def test_stalled_readers_on_the_nodes_host_keep_no_put_out(start_pool, secure, half, count):
    cluster = start_pool(metas=1, nodes=1, replicas=1, secure=secure, memory="32MiB")
    token = make_token(cluster, "read", "ours") if secure else None
    with contextlib.ExitStack() as stack:
        readers = []
        for version, size in fill(cluster, count):
            readers.append(
                reader := stack.enter_context(LocalPeer(cluster.processes["node:0"]["listen"], token))
            )
            reader.send_inline(request(version, size))
            if not secure:
                reader.hear_hello()
            assert reader.receive_answer(size) == OK and reader.descriptors
        if half:
            return assert_half_is_to_be_had_at_once(cluster)
        assert_nearly_all_is_to_be_had(cluster)
        assert all(reader.receive() == b"" for reader in readers)


def test_a_paused_reader_takes_nothing_from_its_pages_once_they_hold_a_forgery(open_cluster, monkeypatch):
    """Adding CRC32C's polynomial to a part leaves its checksum as it was."""
    monkeypatch.setenv("RANGEWELL_SHARED_MEMORY", "1")
    forgery = b"\xf1\x76\xec\x05\x01".ljust(4096, b"\0") * (31 * MIB // 4096)
    with open_cluster.connect() as pool:
        pool.put("k", bytes(2 * MIB), PATIENCE)
    with reader_stopped_in_mid_read(open_cluster, PATIENCE) as reader:
        assert_nearly_all_is_to_be_had(open_cluster, forgery)
        assert ending_of(reader) == "Miss 0"
