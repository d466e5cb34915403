"""A client on a node's host that keeps all the memory it is shown, and does what it likes with it."""

import contextlib
import ctypes
import fcntl
import mmap
import os
import socket

import pytest

import rangewell
from cluster.api.test_shared_memory import mapped_slabs, metric
from cluster.raw_peer import DENIED, OK, RawPeer, proof
from cluster.secured import make_token, replace
from local_pool import PATIENCE, LocalPool, contents, eventually
from security.local_peer import (
    CREDIT,
    INLINE,
    RECORD,
    REFERENCE,
    RING,
    SLAB,
    WANT_RING,
    LocalPeer,
    read_request,
    socket_name,
)

MIB = 1 << 20
SECRET = b"another tenant's conversation..."


@pytest.fixture
def cluster(start_pool, monkeypatch) -> LocalPool:
    monkeypatch.delenv("RANGEWELL_SHARED_MEMORY", raising=False)
    return start_pool(nodes=1, replicas=1, secure=True)


def put(cluster: LocalPool, namespace: str, key: str, data: bytes) -> str:
    token = make_token(cluster, "write", namespace, name="writer")
    with rangewell.connect(cluster.address, namespace, token=token, timeout=PATIENCE) as client:
        assert client.put(key, data, PATIENCE)
        return client.stat(key, PATIENCE).version


def spy_on(cluster: LocalPool, namespace: str) -> LocalPeer:
    return LocalPeer(
        cluster.processes["node:0"]["listen"], make_token(cluster, "read", namespace, name="spy")
    )


def revoke_spy(cluster: LocalPool) -> None:
    token, secret = make_token(cluster, "read", "ours", name="spy"), cluster.directory / "secret"
    replace(secret, secret.read_text(), "revoke spy")

    def refused() -> bool:
        with RawPeer(cluster.processes["node:0"]["listen"]) as peer, contextlib.suppress(KeyError):
            return not peer.challenge(token)
        return True

    eventually(refused)


def test_a_client_cannot_write_the_arena_by_any_route(cluster):
    data = contents(MIB, 1)
    libc = ctypes.CDLL(None, use_errno=True)
    libc.mmap.restype = ctypes.c_void_p
    with spy_on(cluster, "ours") as spy:
        assert spy.ask(put(cluster, "ours", "k", data), MIB) == OK
        assert data in spy.everything_visible()
        spy.descriptors.append(os.open(f"/proc/self/fd/{spy.descriptors[0]}", os.O_RDWR))
        for slab in spy.descriptors:
            address = libc.mmap(
                None, ctypes.c_size_t(MIB), mmap.PROT_READ, mmap.MAP_SHARED, slab, ctypes.c_long(0)
            )
            place = ctypes.c_void_p(address), ctypes.c_size_t(MIB)
            assert libc.mprotect(*place, mmap.PROT_READ | mmap.PROT_WRITE) != 0
            assert libc.madvise(*place, mmap.MADV_REMOVE) != 0
            punch_hole = 3
            assert libc.fallocate(slab, punch_hole, ctypes.c_long(0), ctypes.c_long(MIB)) != 0
            with open("/proc/self/mem", "r+b", buffering=0) as memory, open(__file__, "rb") as source:
                for route, *arguments in [
                    (os.pwrite, slab, b"x", 0),
                    (os.pwrite, memory.fileno(), b"x", address),
                    (os.sendfile, slab, source.fileno(), 0, 100),
                    (os.ftruncate, slab, 0),
                    (os.ftruncate, slab, 1 << 40),
                    (os.open, f"/proc/self/fd/{slab}", os.O_RDWR | os.O_TRUNC),
                    (mmap.mmap, slab, MIB, mmap.MAP_SHARED),
                    (fcntl.fcntl, slab, fcntl.F_ADD_SEALS, fcntl.F_SEAL_WRITE),
                ]:
                    with pytest.raises(OSError):
                        route(*arguments)
            assert libc.munmap(*place) == 0
            with mmap.mmap(slab, MIB, mmap.MAP_PRIVATE) as copy:
                copy[:] = bytes(MIB)
    with cluster.connect("ours") as client:
        assert client.read("k", timeout=PATIENCE) == data


def test_a_client_never_sees_another_namespaces_bytes_old_or_new(cluster):
    theirs = SECRET * (4 * MIB // len(SECRET))
    with spy_on(cluster, "ours") as spy:
        for i in range(40):  # Each namespace takes over memory that the other has had.
            if i // 10 % 2 == 0 or i % 5 == 0:
                assert spy.ask(put(cluster, "theirs", str(i), theirs), MIB) == DENIED
            assert spy.ask(put(cluster, "ours", str(i), contents(3 * MIB - 99 * i, i)), 2 * MIB) == OK
            spy.send_ack()
        visible = spy.everything_visible()
    assert metric(cluster, "evictions_total") > 0
    ours, page = contents(2 * MIB, 39), 128  # Its pages need not be adjacent.
    unseen = {ours[at : at + page] for at in range(0, len(ours), page)}
    unseen.difference_update(bytes(visible[at : at + page]) for at in range(0, len(visible), page))
    assert not unseen
    assert SECRET not in visible


def test_a_revoked_client_sees_nothing_that_is_written_later(cluster):
    with spy_on(cluster, "ours") as spy:
        assert spy.ask(put(cluster, "ours", "old", contents(60 * MIB, 2)), 60 * MIB) == OK
        spy.send_ack()
        revoke_spy(cluster)
        version = put(cluster, "ours", "new", SECRET * (50 * MIB // len(SECRET)))
        assert spy.ask(version, MIB) is None
        assert SECRET not in spy.everything_visible()


def test_a_view_keeps_its_pages_when_its_token_is_revoked(cluster):
    data, token = contents(8 * MIB, 3), make_token(cluster, "read", "ours", name="spy")
    put(cluster, "ours", "k", data)
    with rangewell.connect(cluster.address, "ours", token=token, timeout=PATIENCE) as client:
        with client.view("k", [(0, len(data))], timeout=PATIENCE) as view:
            revoke_spy(cluster)
            eventually(lambda: view.spans()[0].mapping.retired)
            assert metric(cluster, "views") == 1
            assert b"".join(view.buffers()) == data
        eventually(lambda: metric(cluster, "views") == 0)


def test_a_client_unmaps_slabs_that_have_passed_to_another_namespace(cluster):
    others = mapped_slabs()
    put(cluster, "ours", "k", contents(8 * MIB, 4))
    with cluster.connect("ours") as client:
        client.read("k", timeout=PATIENCE)
        ours = mapped_slabs() - others
        assert ours
        put(cluster, "theirs", "k", bytes(64 * MIB))
        eventually(lambda: not mapped_slabs() & ours)


def test_one_token_cannot_hold_more_than_a_third_of_the_node_in_views(cluster):
    versions = [put(cluster, "ours", str(i), contents(4 * MIB, i)) for i in range(12)]
    with contextlib.ExitStack() as stack:
        answers = [
            stack.enter_context(spy_on(cluster, "ours")).ask(version, MIB, viewer=i + 1)
            for i, version in enumerate(versions)
        ]
        assert answers.count(OK) == 64 // 3 // 4
        put(cluster, "theirs", "k", contents(4 * MIB, 5))
        with cluster.connect("theirs") as client:
            client.view("k", [(0, MIB)], timeout=PATIENCE).release()


def test_small_views_all_over_the_node_keep_no_other_namespace_out(cluster):
    with cluster.connect("ours") as client, contextlib.ExitStack() as views:
        for i in range(900):
            client.put(str(i), bytes(64 << 10), PATIENCE)
        for i in range(0, 900, 16):
            with contextlib.suppress(rangewell.Busy):
                views.enter_context(client.view(str(i), [(0, 100)], timeout=PATIENCE))
        assert metric(cluster, "views") > 0
        put(cluster, "theirs", "k", bytes(8 * MIB))
        assert metric(cluster, "evictions_total") < 200


def test_malformed_records_close_one_connection(cluster):
    version, want_ring = put(cluster, "ours", "k", contents(MIB, 6)), RECORD.pack(WANT_RING, 0, 0, 0)
    for records in [
        RECORD.pack(REFERENCE, 100, 0, 0),
        want_ring + RECORD.pack(REFERENCE, 100, 0, 2**64 - 50),
        want_ring + RECORD.pack(REFERENCE, 2**32 - 1, 0, 0),
        want_ring + RECORD.pack(REFERENCE, 0, 0, 0),
        want_ring * 2,
        *(RECORD.pack(kind, 0, 0, 0) for kind in (INLINE, SLAB, RING, CREDIT, 99)),
    ]:
        with spy_on(cluster, "ours") as spy:
            request = read_request(version, MIB)
            spy.send(records + RECORD.pack(INLINE, len(request), 0, 0) + request)
            assert spy.receive_answer(MIB) is None
    with spy_on(cluster, "ours") as spy:
        assert spy.ask(version, MIB) == OK


def test_a_proof_given_on_the_unix_socket_is_of_no_use_on_the_port_and_the_reverse(cluster):
    """Otherwise a process that took the socket's name could pass a client's handshake on."""
    node, token = cluster.processes["node:0"]["listen"], make_token(cluster, "read", "ours")
    with RawPeer(socket.socket(socket.AF_UNIX)) as peer:
        peer.socket.connect(socket_name(node))
        nonces, servers_proof = peer.challenge(token)
        assert servers_proof != proof(token, "server", nonces)
        peer.send(proof(token, "dialer", nonces) + RECORD.pack(WANT_RING, 0, 0, 0))
        assert peer.receive() == b""
