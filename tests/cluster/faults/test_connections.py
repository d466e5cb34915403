"""What becomes of connections whose other end is idle, has vanished, or is no longer who it was."""

import contextlib
import ctypes
import socket
import struct
from collections.abc import Callable

import pytest

import rangewell
from cluster.raw_peer import READ_HEADER_BYTES, RawPeer
from cluster.workload import fill
from local_pool import PATIENCE, TRANSIENT, LocalPool, eventually
from security.attacker import MIB, MISS, Attacker, new_version, write_header
from security.test_node_memory import metric

SMALL = {"metas": 1, "nodes": 1, "replicas": 1}
OPEN_FILES = 256
SO_ATTACH_FILTER, BPF_RET = 26, 6


@pytest.fixture
def narrow(start_pool: Callable[..., LocalPool], monkeypatch: pytest.MonkeyPatch) -> LocalPool:
    """Its node has room for about a hundred connections with one token."""
    monkeypatch.setenv("RANGEWELL_SHARED_MEMORY", "0")
    cluster = start_pool(secure=True, **SMALL)
    cluster.terminate("node:0")
    node = cluster.processes["node:0"]
    node["argv"] = ["prlimit", f"--nofile={OPEN_FILES}", *node["argv"]]
    cluster.restart("node:0")
    cluster.await_ready()
    return cluster


def take_share(tenant: Attacker, use: Callable[[RawPeer], object]) -> list[RawPeer]:
    """Opens connections to the node until it turns one away, or the share must have been passed."""
    peers: list[RawPeer] = []
    with contextlib.suppress(ConnectionError, IndexError):
        while len(peers) < OPEN_FILES:
            peer = tenant.dial(tenant.nodes[0])
            assert peer.read(new_version()) == MISS
            use(peer)
            peers.append(peer)
    return peers


def test_idle_connections_give_way_to_new_ones_with_their_token(narrow: LocalPool) -> None:
    with Attacker(narrow) as engines, Attacker(narrow, "read") as modest:
        oldest = modest.dial(modest.nodes[0])
        assert oldest.read(new_version()) == MISS
        oldest.receive(READ_HEADER_BYTES - 1)
        take_share(engines, lambda _: None)
        with rangewell.connect(narrow.address, "evil", token=engines.token, timeout=PATIENCE) as pool:
            eventually(lambda: [pool.put("k", bytes(400_000))], despite=TRANSIENT)
            assert pool.read("k", timeout=PATIENCE) == bytes(400_000)
        assert oldest.read(new_version()) == MISS


def test_a_client_is_told_that_its_tokens_connections_are_all_in_use(narrow: LocalPool) -> None:
    with narrow.connect("evil") as writer:
        assert writer.put("k", b"data", timeout=PATIENCE)
    with Attacker(narrow) as engines:
        take_share(engines, lambda peer: peer.send(write_header("x", new_version(), 100)))
        with rangewell.connect(narrow.address, "evil", token=engines.token, timeout=PATIENCE) as pool:

            def refused_with_reason() -> bool:
                try:
                    pool.read("k")
                except TRANSIENT as error:
                    return "its share of the server's connections" in str(error)
                take_share(engines, lambda peer: peer.send(write_header("x", new_version(), 100)))
                return False

            eventually(refused_with_reason)


def test_a_read_looks_again_if_another_pools_node_has_its_holders_address(
    start_pool: Callable[..., LocalPool], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("RANGEWELL_SHARED_MEMORY", "0")
    ours, theirs = start_pool(secure=True, **SMALL | {"nodes": 2}), start_pool(secure=True, **SMALL)
    objects = fill(ours)
    with ours.connect() as pool:

        def read_all() -> None:
            for key, data in objects.items():
                assert pool.read(key, [(0, len(data))], timeout=PATIENCE) == data

        read_all()
        address, stranger = ours.processes["node:0"]["listen"], theirs.processes["node:0"]
        assert ours.run("drain", address).returncode == 0
        ours.kill("node:0")
        theirs.kill("node:0")
        stranger["argv"] = [address if word == stranger["listen"] else word for word in stranger["argv"]]
        theirs.restart("node:0")
        theirs.await_page("node:0", "/healthz")
        read_all()


def vanish(peer: RawPeer) -> None:
    """Its kernel drops whatever comes, as if its host had lost power."""
    drop_all = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RET, 0, 0, 0))
    peer.socket.setsockopt(
        socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(drop_all))
    )


def test_a_writer_whose_host_has_vanished_loses_its_room_and_one_that_only_waits_does_not(
    start_pool: Callable[..., LocalPool],
) -> None:
    cluster = start_pool(secure=True, **SMALL)
    with Attacker(cluster) as tenant:
        waiting, vanishing = (tenant.dial(tenant.nodes[0]) for _ in range(2))
        for peer, size in (waiting, MIB), (vanishing, 8 * MIB):
            peer.send(write_header("x", new_version(), size) + bytes(size - 1))
        eventually(lambda: metric(cluster, "used_bytes") == 9 * MIB)
        vanish(vanishing)
        eventually(lambda: metric(cluster, "used_bytes") < 8 * MIB)
        assert metric(cluster, "used_bytes") == MIB
