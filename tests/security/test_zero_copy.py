"""A node that sends without a copy shows a socket no other namespace's bytes, and waits for no reader."""

import contextlib
import errno
import os
import socket
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

import rangewell
from cluster.api.test_shared_memory import READER, ending_of, metric
from cluster.raw_peer import OK, RawPeer, _varint, field, frame, greeting, version_id
from cluster.secured import make_token
from known.harm import Harm, known_issue
from local_pool import PATIENCE, TRANSIENT, LocalPool, contents, eventually, start_python
from security.attacker import READ, TEN_MINUTES_US
from security.test_lent_pages import assert_nearly_all_is_to_be_had, await_end_of_answer, fill, reset

MIB = 1 << 20
SIZE = 12 * MIB
TO_BE_CONFIRMED = 128  # A flag in the header of a read's answer.
ACK = 5  # A type of message.
WILL_CONFIRM = 30  # A field of a read.
StartPool = Callable[..., LocalPool]


@pytest.fixture(autouse=True)
def over_tcp(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("RANGEWELL_SHARED_MEMORY", "0")


@pytest.fixture
def cluster(start_pool: StartPool) -> LocalPool:
    return start_pool(metas=1, nodes=1, replicas=1, memory="32MiB")


def lent(cluster: LocalPool) -> float:
    return metric(cluster, "zero_copy_bytes_total")


def ask(
    cluster: LocalPool, version: str, length: int, token: str | None = None, receive_buffer: int = 0
) -> tuple[RawPeer, bool]:
    """Gives a reader that has read only the header, and whether it was lent the pages."""
    peer = RawPeer(cluster.processes["node:0"]["listen"])
    if receive_buffer:
        peer.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer)
    peer.log_in(token) if token else peer.send(greeting())
    extents = b"".join(map(_varint, (0, length, 0, 1)))
    read = field(1, version_id(version)) + field(2, extents) + field(3, TEN_MINUTES_US)
    peer.send(frame(field(READ, read + field(WILL_CONFIRM, 1))))
    if not token:
        peer.hear_hello()
    answer, flags = peer.hear_read_header()
    assert answer == OK
    return peer, bool(flags & TO_BE_CONFIRMED)


@contextlib.contextmanager
def kept_in_a_pipe(reader: RawPeer) -> Iterator[Callable[[], bytes]]:
    """As a proxy that splices would, it keeps references to some pages after its connection has gone."""
    out_of_pipe, into_pipe = os.pipe()
    with open(out_of_pipe, "rb") as pipe, open(into_pipe, "wb"):
        reader.socket.setblocking(True)
        waiting = os.splice(reader.socket.fileno(), into_pipe, 32 << 10)
        reset(reader)
        yield lambda: pipe.read(waiting)


def test_large_reads_are_sent_without_a_copy_and_are_right(cluster: LocalPool) -> None:
    data = contents(SIZE, 1)
    ranges = [(offset, 100_001) for offset in range(7, SIZE - 200_000, 150_003)]
    with cluster.connect() as pool:
        pool.put("k", data, PATIENCE)

        def read() -> bool:
            assert pool.read("k", timeout=PATIENCE) == data
            assert pool.read("k", ranges, timeout=PATIENCE) == b"".join(data[a : a + n] for a, n in ranges)
            return lent(cluster) > 3 * SIZE

        eventually(read)
        assert pool.counters()["failed_checks"] == 0


@pytest.mark.parametrize("removed", [True, False], ids=["removed", "evicted"])
@pytest.mark.parametrize("next_namespace", ["ours", "theirs"])
def test_lent_pages_are_reused_only_by_their_own_namespace(
    cluster: LocalPool, next_namespace: str, removed: bool
) -> None:
    """That they do show their own namespace's next object proves that the test can see such a thing."""
    with cluster.connect("ours") as ours, cluster.connect(next_namespace) as writer:
        ours.put("k", b"A" * SIZE, PATIENCE)
        ours.put("neighbour", b"N" * 1000, PATIENCE)
        reader, was_lent = ask(cluster, ours.stat("k", PATIENCE).version, SIZE)
        assert was_lent
        with kept_in_a_pipe(reader) as read_pipe:
            await_end_of_answer(cluster)
            if removed:
                assert ours.remove("k", PATIENCE)
            for key in range(80):
                assert writer.put(str(key), b"B" * MIB, PATIENCE)
            assert writer.put("large", b"B" * 30 * MIB, PATIENCE)
            assert set(read_pipe()) == set(b"B" if next_namespace == "ours" else b"A")


def test_nor_does_another_namespace_get_the_later_slabs_of_a_lent_object(cluster: LocalPool) -> None:
    with cluster.connect("ours") as ours, cluster.connect("theirs") as theirs:
        ours.put("k", b"A" * SIZE, PATIENCE)
        reader, was_lent = ask(cluster, ours.stat("k", PATIENCE).version, SIZE)
        assert was_lent
        left = SIZE - MIB
        while left > 0:
            taken = len(reader.socket.recv(left))
            assert taken
            left -= taken
        with kept_in_a_pipe(reader) as read_pipe:
            await_end_of_answer(cluster)
            assert ours.remove("k", PATIENCE)
            for key in range(80):
                assert theirs.put(str(key), b"B" * MIB, PATIENCE)
            assert set(read_pipe()) == set(b"A")


def test_a_stalled_socket_sees_nothing_of_the_namespace_that_takes_its_memory(cluster: LocalPool) -> None:
    with cluster.connect("ours") as ours, cluster.connect("theirs") as theirs:
        ours.put("k", b"A" * 28 * MIB, PATIENCE)
        reader, was_lent = ask(cluster, ours.stat("k", PATIENCE).version, 28 * MIB)
        with reader:
            assert was_lent and reader.socket.recv(1, socket.MSG_PEEK)
            assert theirs.put("k", b"B" * 16 * MIB, PATIENCE)
            assert set(reader.socket.recv(8 * MIB)) == set(b"A")


@pytest.mark.parametrize("restarted", [False, True])
def test_a_node_with_two_namespaces_lends_nothing(cluster: LocalPool, restarted: bool) -> None:
    with cluster.connect("ours") as ours, cluster.connect("theirs") as theirs:
        ours.put("k", b"A" * SIZE, PATIENCE)
        theirs.put("k", b"B", PATIENCE)
        if restarted:
            cluster.terminate("node:0")
            cluster.restart("node:0")
            assert eventually(lambda: theirs.read("k"), despite=TRANSIENT) == b"B"
            eventually(lambda: metric(cluster, "frozen") == 0)
        reader, was_lent = ask(cluster, ours.stat("k", PATIENCE).version, SIZE)
        with reader:
            assert not was_lent


@pytest.mark.parametrize("loans", [1, 14, 28])
def test_a_second_namespace_costs_a_half_empty_node_no_object(cluster: LocalPool, loans: int) -> None:
    objects = {f"k{i}": contents(MIB, i) for i in range(28)}
    with cluster.connect("ours") as ours, cluster.connect("theirs") as theirs:
        for key, data in objects.items():
            ours.put(key, data, PATIENCE)
        for key in list(objects)[:loans]:
            reader, was_lent = ask(cluster, ours.stat(key, PATIENCE).version, MIB)
            reset(reader)
            assert was_lent
        for key in list(objects)[::2]:
            ours.remove(key, PATIENCE)
            del objects[key]
        for key in range(10):
            assert theirs.put(str(key), bytes(MIB), PATIENCE)
        assert {key: ours.read(key, timeout=PATIENCE) for key in objects} == objects


@contextlib.contextmanager
def views_in_every_lent_slab(cluster: LocalPool, ours: rangewell.Pool, loans: int = 1) -> Iterator[None]:
    """They hold next to nothing, and over half of the node is free. 56 loans reach all its slabs in use."""
    for i in range(56):
        ours.put(f"large{i}", bytes(MIB), PATIENCE)
        ours.put(f"tiny{i}", bytes(20_000), PATIENCE)
    for i in range(loans):
        reader, was_lent = ask(cluster, ours.stat(f"large{i}", PATIENCE).version, MIB)
        reset(reader)
        assert was_lent
    with contextlib.ExitStack() as views:
        for i in range(56):
            views.enter_context(ours.view(f"tiny{i}", [(0, 1)], timeout=PATIENCE))
        for i in range(40):
            ours.remove(f"large{i}", PATIENCE)
        yield


@pytest.mark.parametrize("loans", [1, 28, 56])
def test_views_in_lent_slabs_keep_no_put_of_their_namespace_out(
    start_pool: StartPool, monkeypatch: pytest.MonkeyPatch, loans: int
) -> None:
    monkeypatch.setenv("RANGEWELL_SHARED_MEMORY", "1")
    cluster = start_pool(metas=1, nodes=1, replicas=1, memory="64MiB")
    with cluster.connect("ours") as ours, cluster.connect("theirs") as theirs:
        with views_in_every_lent_slab(cluster, ours, loans):
            with contextlib.suppress(rangewell.Busy):
                theirs.put("k", b"B", PATIENCE)
            for i in range(16):
                assert ours.put(f"new{i}", bytes(MIB), PATIENCE)
        assert theirs.put("after", bytes(16 * MIB), PATIENCE)


@pytest.mark.parametrize("loans", [1, 20, pytest.param(56, marks=known_issue())])
def test_views_in_lent_slabs_keep_no_other_namespaces_put_out(
    start_pool: StartPool, monkeypatch: pytest.MonkeyPatch, loans: int
) -> None:
    monkeypatch.setenv("RANGEWELL_SHARED_MEMORY", "1")
    cluster = start_pool(metas=1, nodes=1, replicas=1, memory="64MiB")
    with (
        cluster.connect("ours") as ours,
        cluster.connect("theirs") as theirs,
        views_in_every_lent_slab(cluster, ours, loans),
    ):
        try:
            theirs.put("k", bytes(16 * MIB), PATIENCE)
        except rangewell.Busy as error:
            raise Harm("the put was refused") from error


@pytest.mark.parametrize("right", ["read", "admin"])
def test_a_pool_with_a_secret_lends_no_socket_a_page(start_pool: StartPool, right: str) -> None:
    cluster = start_pool(metas=1, nodes=1, replicas=1, memory="32MiB", secure=True, share_memory=False)
    with cluster.connect("ours") as ours:
        ours.put("k", b"A" * SIZE, PATIENCE)
        version = ours.stat("k", PATIENCE).version
        reader, was_lent = ask(cluster, version, SIZE, make_token(cluster, right, "ours"))
        assert not was_lent
        with kept_in_a_pipe(reader) as read_pipe:
            await_end_of_answer(cluster)
            assert_nearly_all_is_to_be_had(cluster, b"B" * 30 * MIB)
            assert set(read_pipe()) == set(b"A")


@pytest.mark.parametrize("next_namespace", ["ours", "theirs"])
def test_with_a_secret_and_shared_memory_a_tenant_is_lent_pages_that_show_only_its_namespace(
    start_pool: StartPool, next_namespace: str
) -> None:
    cluster = start_pool(metas=1, nodes=1, replicas=1, memory="32MiB", secure=True, share_memory=True)
    with cluster.connect("ours") as ours, cluster.connect(next_namespace) as writer:
        writer.put("first", b"B" * MIB, PATIENCE)
        ours.put("k", b"A" * SIZE, PATIENCE)
        eventually(lambda: ours.read("k", timeout=PATIENCE) == b"A" * SIZE and lent(cluster) > 0)
        version = ours.stat("k", PATIENCE).version
        reader, was_lent = ask(cluster, version, SIZE, make_token(cluster, "read", "ours"))
        assert was_lent
        with kept_in_a_pipe(reader) as read_pipe:
            await_end_of_answer(cluster)
            assert ours.remove("k", PATIENCE)
            for key in range(80):
                assert writer.put(str(key), b"B" * MIB, PATIENCE)
            assert writer.put("large", b"B" * 30 * MIB, PATIENCE)
            assert set(read_pipe()) == set(b"B" if next_namespace == "ours" else b"A")


def test_a_namespace_without_slabs_of_its_own_is_lent_nothing(start_pool: StartPool) -> None:
    cluster = start_pool(metas=1, nodes=1, replicas=1, memory="32MiB", secure=True, share_memory=True)
    for earlier in "one", "two", "three":
        with cluster.connect(earlier) as pool:
            pool.put("k", b"x", PATIENCE)
    with cluster.connect("ours") as ours:
        ours.put("k", b"A" * SIZE, PATIENCE)
        version = ours.stat("k", PATIENCE).version
    reader, was_lent = ask(cluster, version, SIZE, make_token(cluster, "read", "ours"))
    with reader:
        assert not was_lent


@pytest.mark.parametrize("taken", [True, False])
def test_a_node_confirms_only_bytes_that_have_left_its_socket(cluster: LocalPool, taken: bool) -> None:
    """Otherwise a reader on any host could have that socket keep pages whose pin had gone."""
    with cluster.connect("ours") as ours:
        ours.put("k", bytes(size := 256 << 10), PATIENCE)
        reader, was_lent = ask(cluster, ours.stat("k", PATIENCE).version, size, receive_buffer=64 << 10)
    with reader:
        assert was_lent
        while taken and size > 0:
            size -= len(reader.socket.recv(size))
        reader.send(frame(field(ACK, b"")))
        await_end_of_answer(cluster)
        if taken:
            assert reader.socket.recv(1)
        else:
            eventually(
                lambda: reader.socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) == errno.ECONNRESET
            )


def shared_memory_of(cluster: LocalPool) -> set[int]:
    """The inodes of the node's slabs."""
    lines = Path(f"/proc/{cluster.processes['node:0']['pid']}/maps").read_text().splitlines()
    return {int(line.split()[4]) for line in lines if "rangewell-slab" in line}


@pytest.mark.parametrize("count", [1, 4, 28])
def test_stalled_readers_keep_no_put_out_and_no_memory_beside_the_nodes_own(
    cluster: LocalPool, count: int
) -> None:
    with contextlib.ExitStack() as readers:
        for version, size in fill(cluster, count):
            reader, was_lent = ask(cluster, version, size)
            readers.enter_context(reader)
            assert was_lent
        slabs = shared_memory_of(cluster)
        assert_nearly_all_is_to_be_had(cluster)
        assert slabs and slabs <= shared_memory_of(cluster)


def test_a_paused_reader_takes_nothing_from_its_socket_once_the_pages_hold_a_forgery(
    cluster: LocalPool,
) -> None:
    """Adding CRC32C's polynomial to a part leaves its checksum as it was."""
    forgery = b"\xf1\x76\xec\x05\x01".ljust(4096, b"\0") * (32 * MIB // 4096 - 64)
    with cluster.connect("ours") as pool:
        pool.put("k", bytes(size := 512 << 10), PATIENCE)
    code = READER.replace("sys.argv[1],", 'sys.argv[1], "ours",')
    with start_python(code, cluster.address, PATIENCE) as reader:
        try:
            assert reader.stdout and reader.stdout.readline() == "reading\n"
            cluster.processes["reader"] = {"pid": reader.pid}

            def stopped_with_a_whole_answer_unread() -> bool:
                cluster.resume("reader")
                cluster.pause("node:0")
                cluster.pause("reader")  # It may have sent a request by now.
                cluster.resume("node:0")
                time.sleep(0.05)
                port = f":{int(cluster.processes['node:0']['listen'].rpartition(':')[2]):04X}"
                rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
                return any(row[2].endswith(port) and int(row[4].split(":")[1], 16) > size for row in rows)

            eventually(lambda: lent(cluster) > 100 * size)  # Its socket's buffer has grown.
            eventually(stopped_with_a_whole_answer_unread)
            assert_nearly_all_is_to_be_had(cluster, forgery)
            cluster.resume("reader")
            assert ending_of(reader) == "Miss 0"
        finally:
            cluster.processes.pop("reader", None)
            reader.kill()
