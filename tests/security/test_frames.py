"""No frame makes a server take much memory, and a bad one fails only its own call."""

import contextlib

import pytest

from cluster.raw_peer import DENIED, OK, field, fields, frame, version_id
from cluster.secured import connect_to, logs
from local_pool import PATIENCE
from security.attacker import (
    COMMIT,
    GET_MANIFEST,
    GET_MAP,
    INVALID,
    LOOKUP,
    MIB,
    PLACE,
    PLACEMENTS,
    READ,
    SPREAD,
    TEN_MINUTES_US,
    VERDICT,
    Attacker,
    assert_serves,
    peak_mib,
)

MOST_MIB = 100


def empty_items(number: int, size: int) -> bytes:
    """Two bytes each on the wire, and up to 200 once they are parsed."""
    return field(number, b"") * (size // 2)


@pytest.mark.parametrize("right", ["read", "write"])
def test_a_frame_that_grows_when_it_is_parsed(start_pool, right):
    cluster = start_pool(secure=True, metas=1)
    bombs = [
        (PLACEMENTS, empty_items(1, 16 * MIB - 100)),
        (LOOKUP, empty_items(1, 16 * MIB - 100)),
        (LOOKUP, empty_items(1, 200_000)),
        (PLACE, empty_items(5, 16 * MIB - 100)),
        (COMMIT, empty_items(4, 4 * MIB)),
        (SPREAD, field(2, field(2, bytes(16 * MIB - 100)))),
    ]
    with Attacker(cluster, right) as attacker:
        meta = attacker.dial(attacker.metas[0])
        for number, body in bombs:
            assert attacker.dial(attacker.nodes[0]).response(number, body) in (DENIED, INVALID)
            assert meta.response(number, body) in (DENIED, INVALID)
            assert max(peak_mib(cluster, "node:0"), peak_mib(cluster, "meta:0")) < MOST_MIB
        assert meta.response(GET_MAP) == OK


def test_many_large_frames_that_never_end(start_pool):
    cluster = start_pool(secure=True, metas=1)
    unfinished = frame(field(COMMIT, field(3, bytes(4 * MIB))))[:-1]
    with Attacker(cluster) as attacker:
        for _ in range(60):
            attacker.dial(attacker.metas[0]).send(unfinished)
        assert_serves(cluster)
        assert peak_mib(cluster, "meta:0") < MOST_MIB


def test_small_requests_for_large_answers_that_are_never_read(start_pool):
    cluster = start_pool(secure=True, metas=1, nodes=2)
    with cluster.connect("evil") as writer:
        writer.put("k", bytes(8 * MIB), attributes=bytes(256 << 10), timeout=PATIENCE)
        version = version_id(writer.stat("k", timeout=PATIENCE).version)
    lookup = frame(field(LOOKUP, field(1, field(1, "evil/k")) * 256))
    crumbs = field(2, bytes([0, 100, 127]) + field(1, 65536)[1:])  # One pattern of 65,536 extents.
    read = frame(field(READ, field(1, version) + crumbs + field(3, TEN_MINUTES_US)))
    with Attacker(cluster, "read") as attacker:
        for address, request, connections in [
            (attacker.metas[0], lookup * 4, 20),
            (attacker.nodes[0], read, 150),
            (attacker.nodes[1], frame(field(GET_MANIFEST, version)), 500),
        ]:
            for _ in range(connections):
                peer = attacker.dial(address)
                peer.send(request)
                peer.receive(1)
        assert_serves(cluster)
        assert max(peak_mib(cluster, name) for name in cluster.processes) < MOST_MIB


@pytest.mark.parametrize(
    "padding",
    [field(99, bytes(16 * MIB - 100)), field(2, bytes(16 * MIB - 100))],
    ids=["unknown", "patterns"],
)
def test_a_padded_request_is_not_passed_on_to_nodes(start_pool, padding):
    cluster = start_pool(secure=True, metas=1)
    with cluster.connect("evil") as writer:
        writer.put("k", bytes(MIB), replicas=1, timeout=PATIENCE)
        read = field(1, version_id(writer.stat("k", timeout=PATIENCE).version))
    with Attacker(cluster, "read") as attacker:
        meta = attacker.dial(attacker.metas[0], source="127.0.0.2")  # A host that has no copy.
        meta.send(frame(field(SPREAD, field(1, "evil/k") + field(2, read + padding))))
        padded = meta.hear()
        assert_serves(cluster)
        assert "lost the" not in "".join(logs(cluster).values())
        assert fields(padded[VERDICT])[1] == INVALID
        # Without the padding, it does get a relay.
        meta.call(SPREAD, field(1, "evil/k") + field(2, read + field(2, bytes([0, 100, 0, 1]))))
        assert "rangewell_meta_relays_total 1" in cluster.get("meta:0", "/metrics")[1]


@pytest.fixture
def short_of_files(start_pool):
    cluster = start_pool(secure=True, metas=1)
    cluster.terminate("meta:0")
    cluster.processes["meta:0"]["argv"][:0] = ["prlimit", "--nofile=200"]
    cluster.restart("meta:0")
    cluster.await_ready()
    return cluster


def test_strangers_make_way_before_they_have_every_descriptor(short_of_files):
    with contextlib.ExitStack() as strangers:
        for _ in range(100):
            strangers.enter_context(connect_to(short_of_files.address))
        assert_serves(short_of_files)
        assert "too many peers" in logs(short_of_files)["meta:0"]


def test_one_token_cannot_take_every_connection(short_of_files):
    cluster = short_of_files
    with Attacker(cluster, "read") as attacker:
        admitted = 0
        with contextlib.suppress(ConnectionError):
            while admitted <= 100:
                peer = attacker.dial(attacker.metas[0])
                peer.send(frame(field(GET_MAP, b"")))
                if not peer.receive(1):
                    break
                admitted += 1
        assert 0 < admitted <= 100
        assert_serves(cluster)
