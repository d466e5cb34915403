"""A tenant gets a node's memory only for bytes that it sends, and cannot keep it from others by stalling."""

import contextlib
import resource
import select

import pytest

from cluster.raw_peer import OK, field, fields, frame, version_id
from local_pool import PATIENCE, TRANSIENT, contents, eventually
from security.attacker import (
    EMPTY_MANIFEST,
    MIB,
    MISS,
    READ,
    SEAL,
    SPREAD,
    TEN_MINUTES_US,
    VERDICT,
    Attacker,
    new_version,
    peak_mib,
    write_header,
)

MEMORY = 32 * MIB
CORRUPT = 8
FILLING = 8  # A flag in the header of a read's answer.


@pytest.fixture
def cluster(start_pool):
    return start_pool(secure=True, metas=1, nodes=1, replicas=1, memory=MEMORY)


def metric(cluster, name: str, node: str = "node:0") -> float:
    lines = cluster.get(node, "/metrics")[1].splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(f"rangewell_node_{name}"))


def assert_victim_gets_room(cluster) -> None:
    data = contents(4 * MIB, "victim")
    with cluster.connect("victim") as victim:
        eventually(lambda: victim.put("new", data) or True, despite=TRANSIENT)
        assert victim.read("new", timeout=PATIENCE) == data


@pytest.mark.parametrize(("size", "count"), [(MEMORY, 1), (MEMORY // 128, 128)])
@pytest.mark.parametrize("sent", [0, 1])
def test_a_header_evicts_nothing(cluster, size, count, sent):
    keys = [f"k{i}" for i in range(20)]
    with cluster.connect("victim") as victim, Attacker(cluster) as attacker:
        for key in keys:
            victim.put(key, bytes(MIB), timeout=PATIENCE)
        for _ in range(count):
            attacker.dial(attacker.nodes[0]).send(write_header("x", new_version(), size) + bytes(sent))
        eventually(lambda: metric(cluster, "incoming_replicas") == count)
        assert None not in victim.stat_many(keys, timeout=PATIENCE)
        assert victim.put("new", b"x", timeout=PATIENCE)
        assert sent or metric(cluster, "used_bytes") < 21 * MIB


def test_a_writer_that_stalls_before_its_last_byte(cluster):
    with Attacker(cluster) as attacker:
        attacker.dial(attacker.nodes[0]).send(write_header("x", new_version(), MEMORY) + bytes(MEMORY - 1))
        eventually(lambda: metric(cluster, "used_bytes") == MEMORY)
        assert_victim_gets_room(cluster)


@pytest.mark.parametrize("removed", [False, True])
def test_a_reader_that_stalls(cluster, removed):
    size = MEMORY - 2 * MIB
    with cluster.connect("evil") as writer, Attacker(cluster, "read") as attacker:
        writer.put("k", bytes(size), timeout=PATIENCE)
        version = version_id(writer.stat("k", timeout=PATIENCE).version)
        whole = field(2, bytes([0]) + field(1, size)[1:] + bytes([0, 1]))
        reader = attacker.dial(attacker.nodes[0])
        reader.send(frame(field(READ, field(1, version) + whole + field(3, TEN_MINUTES_US))))
        assert reader.receive(1)[0] == OK
        if removed:
            assert writer.remove("k", timeout=PATIENCE)
        assert_victim_gets_room(cluster)


@pytest.mark.parametrize("removed", [False, True])
def test_a_reader_that_stalls_at_a_relay(start_pool, removed):
    cluster, size = start_pool(secure=True, metas=1, nodes=2, replicas=1, memory=MEMORY), 7 * MIB
    with cluster.connect("evil") as writer, Attacker(cluster) as attacker:
        writer.put("k", bytes(size), timeout=PATIENCE)
        version = version_id(writer.stat("k", timeout=PATIENCE).version)
        relay_name = "node:1" if metric(cluster, "used_bytes") > 0 else "node:0"
        relay = cluster.processes[relay_name]["listen"]
        whole = field(1, version) + field(2, bytes([0]) + field(1, size)[1:] + bytes([0, 1]))
        meta = attacker.dial(attacker.metas[0], source="127.0.0.2")  # A host that has no copy.

        def stalls() -> bool:
            meta.call(SPREAD, field(1, "evil/k") + field(2, whole))
            reader = attacker.dial(relay)
            reader.send(frame(field(READ, whole + field(3, TEN_MINUTES_US) + field(4, 1))))
            answer, flags = reader.hear_read_header()
            if flags & FILLING:  # It would end by itself with the relay.
                reader.socket.close()
            return answer == OK and not flags & FILLING

        def finds_room() -> bool:
            """Its checksums are wrong, but the node looks at those last."""
            with attacker.dial(relay) as peer:
                peer.send(write_header("x", new_version(), MEMORY - MIB) + bytes(MEMORY - MIB))
                peer.send(frame(field(SEAL, field(1, EMPTY_MANIFEST))))
                while VERDICT not in (message := peer.hear()):  # Acknowledgements may come first.
                    pass
            return fields(message[VERDICT])[1] == CORRUPT

        eventually(stalls)
        if removed:
            assert writer.remove("k", timeout=PATIENCE)
        assert metric(cluster, "used_bytes", relay_name) >= size
        eventually(finds_room)


def test_a_stalled_page_in_every_slab(cluster):
    """Namespaces never share a slab, so a few pages can be in the way of the whole node."""
    with cluster.connect("evil") as writer, Attacker(cluster) as attacker:
        for i in range(MEMORY // MIB - 1):
            attacker.dial(attacker.nodes[0]).send(write_header("x", new_version(), 2) + b"x")
            writer.put(f"filler{i}", bytes(MIB), timeout=PATIENCE)
        assert_victim_gets_room(cluster)


def test_attributes_that_await_a_commit(cluster):
    """They lie outside the arena, in an allowance of their own."""
    with cluster.connect("victim") as victim, Attacker(cluster) as attacker:
        victim.put("old", b"x", timeout=PATIENCE)
        writers = [attacker.dial(attacker.nodes[0]) for _ in range(400)]
        for writer in writers:
            writer.send(write_header("x", new_version(), 0))
        eventually(lambda: metric(cluster, "incoming_replicas") == len(writers))
        for writer in writers:
            writer.call(SEAL, field(1, EMPTY_MANIFEST + bytes(256 << 10)))
        assert victim.put("new", b"x", timeout=PATIENCE)
        assert victim.read("old", timeout=PATIENCE) == b"x"
        assert peak_mib(cluster, "node:0") < 100


def test_idle_connections_are_small_and_their_number_goes_by_the_nodes_memory(cluster):
    hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    if hard < 8000:
        pytest.skip("the limit on open files would be reached first")
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
    large = field(1, version_id(new_version())) + field(2, bytes([0, 1, 0, 1]) * 15_000) + field(3, 10**7)
    with Attacker(cluster, "read") as attacker:
        before, admitted, hung_up = peak_mib(cluster, "node:0"), 0, select.poll()
        with contextlib.suppress(ConnectionError, ValueError):
            while admitted < 3000:
                peer = attacker.dial(attacker.nodes[0])
                peer.send(frame(field(READ, large)))
                assert peer.hear_read_header()[0] == MISS
                admitted += 1
                hung_up.register(peer.socket, select.POLLRDHUP)
        assert peak_mib(cluster, "node:0") - before < 64
        assert 2000 < admitted - len(hung_up.poll(0)) < 3000  # The first may have given way to the last.
        assert_victim_gets_room(cluster)
