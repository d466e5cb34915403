"""A reader may take bytes from lent pages until its deadline, even if the node sees its connection end."""

import contextlib
import os
import socket
import struct

import pytest

import rangewell
from cluster.raw_peer import OK, RawPeer, field, frame, greeting, version_id
from cluster.secured import make_token
from cluster.test_shared_memory import metric, used
from local_pool import PATIENCE, LocalPool, eventually
from security.attacker import READ
from security.local_peer import RECORD, LocalPeer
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
    """Only a pool without a secret lends pages to its clients' sockets."""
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


@pytest.mark.parametrize(
    ("ending", "length"), [("reset", MIB), ("reset", SIZE), ("hang up", MIB), ("nonsense", MIB)]
)
def test_pages_in_a_socket_outlast_its_connection(open_cluster, ending, length):
    """The bytes wait in a pipe, as they do in a proxy that splices. They are still the node's own pages."""
    cluster = open_cluster
    out_of_pipe, into_pipe = os.pipe()
    with cluster.connect("ours") as writer, dial(cluster, RawPeer) as reader:
        writer.put("k", b"A" * SIZE, PATIENCE)
        reader.send(request(writer.stat("k", PATIENCE).version, length))
        reader.hear_hello()
        answer, flags = reader.hear_read_header()
        assert answer == OK and flags & LENT
        reader.socket.setblocking(True)
        waiting = os.splice(reader.socket.fileno(), into_pipe, 32 << 10)
        if ending == "reset":
            reset(reader)
        else:
            reader.send(NONSENSE) if ending == "nonsense" else reader.socket.shutdown(socket.SHUT_WR)
            reader.receive(SIZE)
        await_end_of_answer(cluster)

        assert writer.remove("k", PATIENCE)
        for key in range(2):
            assert writer.put(str(key), b"B" * SIZE, PATIENCE)
    with open(out_of_pipe, "rb") as pipe, open(into_pipe, "wb"):
        assert pipe.read(waiting) == b"A" * waiting


@pytest.mark.parametrize("ending", ["nonsense", "revocation"])
def test_pages_in_shared_memory_outlast_a_connection_that_the_node_ends(cluster, ending):
    with cluster.connect("ours") as writer, dial(cluster, LocalPeer) as reader:
        writer.put("k", b"A" * SIZE, PATIENCE)
        reader.send_inline(request(writer.stat("k", PATIENCE).version, SIZE))
        assert reader.receive_answer(SIZE) == OK
        if ending == "revocation":
            revoke_spy(cluster)
        reader.send_inline(NONSENSE if ending == "nonsense" else b"\0")
        assert reader.receive() == b""
        assert writer.remove("k", PATIENCE)
        assert used(cluster) >= SIZE


def test_such_pages_are_freed_at_the_deadline(open_cluster):
    cluster = open_cluster
    with cluster.connect("ours") as writer, contextlib.ExitStack() as stack:
        writer.put("k", b"A" * SIZE, PATIENCE)
        version = writer.stat("k", PATIENCE).version
        for seconds in 1, 600:  # Nothing is promised to a request that asks for longer than a client would.
            reader = stack.enter_context(dial(cluster, RawPeer))
            reader.send(request(version, SIZE, seconds))
            reader.hear_hello()
            assert reader.hear_read_header()[1] & LENT
            reset(reader)
        assert writer.remove("k", PATIENCE)
        eventually(lambda: used(cluster) == 0)


def hang_up_in_mid_answer(cluster: LocalPool, version: str, length: int) -> bool:
    """Says whether pages were lent."""
    with dial(cluster, RawPeer) as reader:
        reader.send(request(version, length))
        reader.hear_hello()
        answer, flags = reader.hear_read_header()
        assert answer == OK
        reset(reader)
    await_end_of_answer(cluster)
    return bool(flags & LENT)


@pytest.mark.parametrize(("count", "lent"), [(1, 0), (4, 2), (28, 16)])
def test_readers_that_hang_up_leave_half_of_the_node_to_puts(open_cluster, count, lent):
    size = 28 * MIB // count
    with open_cluster.connect() as pool:
        keys = [f"old{i}" for i in range(count)]
        for key in keys:
            pool.put(key, bytes(size), PATIENCE)
        versions = [info.version for info in pool.stat_many(keys, PATIENCE)]
        loans = sum(hang_up_in_mid_answer(open_cluster, version, size) for version in versions)
        assert pool.put("new", bytes(16 * MIB), PATIENCE)
    assert loans >= lent


def test_a_slow_reader_of_lent_pages_gets_to_the_end_whoever_wants_its_room(open_cluster):
    size = 16 * MIB
    with open_cluster.connect("ours") as writer, open_cluster.connect("theirs") as other:
        writer.put("k", b"k" * size, timeout=PATIENCE)
        with dial(open_cluster, RawPeer) as reader:
            reader.send(request(writer.stat("k", timeout=PATIENCE).version, size))
            reader.hear_hello()
            answer, flags = reader.hear_read_header()
            assert answer == OK and flags & LENT
            with pytest.raises(rangewell.Busy):
                other.put("large", bytes(24 * MIB), timeout=PATIENCE)
            assert metric(open_cluster, "replicas") == 0  # It was evicted, and its readers were told to go.
            assert reader.receive(size) == b"k" * size


@pytest.mark.parametrize(("count", "lent"), [(1, 0), (4, 2)])
def test_stalled_readers_on_the_nodes_host_leave_half_of_it_to_puts(open_cluster, count, lent):
    size, loans = 28 * MIB // count, 0
    with open_cluster.connect() as pool, contextlib.ExitStack() as stack:
        keys = [f"old{i}" for i in range(count)]
        for key in keys:
            pool.put(key, bytes(size), PATIENCE)
        for info in pool.stat_many(keys, PATIENCE):
            reader = stack.enter_context(LocalPeer(open_cluster.processes["node:0"]["listen"], None))
            reader.send_inline(request(info.version, size))
            reader.hear_hello()
            reader.receive(RECORD.size)
            answer, flags = reader.hear_read_header()
            assert answer == OK
            loans += bool(flags & LENT)
        assert pool.put("new", bytes(16 * MIB), PATIENCE)
    assert loans >= lent
