"""Bad input gets a clear error and changes nothing."""

import contextlib
import math
import os
import signal
import socket

import numpy as np
import pytest

import rangewell
from local_pool import PATIENCE, TRANSIENT, contents, eventually, start_python

SIZE = 1_000_003  # of `stored`


@pytest.mark.parametrize(
    "ranges",
    [
        [(SIZE, 1)],
        [(SIZE + 1, 0)],
        [(0, 10), (SIZE - 5, 6)],
        rangewell.strided(0, 10, SIZE // 2, 3),
        [(2**64 - 1, 2)],
        [(1, 2**64 - 1)],
        [(0, 2**60)],
        rangewell.strided(0, 1, 2**63, 3),
        rangewell.strided(0, 4, 0, 2**62),
        [(2**64, 1)],
        [(-1, 1)],
        [(0, -1)],
        np.array([[0, -1]]),
        [(0.5, 1)],
        [(1, 2, 3)],
        (0, 10),
        7,
    ],
    ids=repr,
)
def test_bad_ranges(pool, stored, ranges):
    into = bytearray(100)
    for destination in [None, into]:
        with pytest.raises(ValueError):
            pool.read("k", ranges, into=destination)
    assert into == bytes(100)
    assert pool.read("k") == stored


def test_a_range_past_the_end_says_the_size(pool, stored):
    with pytest.raises(ValueError, match=str(SIZE)):
        pool.read("k", [(SIZE - 1, 2)])


def test_bad_destinations(pool, stored):
    memory = np.zeros(1000, np.uint8)
    frozen = memory[:]
    frozen.flags.writeable = False
    for into, complaint in [
        (memory[:99], "99"),
        ([memory[:50], memory[50:99]], "99"),
        (bytes(100), "read-only"),
        (frozen, "read-only"),
        (memory[::2], "contiguous"),
        ([memory[:60], memory[59:99]], "overlap"),
        (rangewell.Pieces(memory, [(0, 50), (0, 50)]), "overlap"),
        (rangewell.Pieces(memory, [(950, 100)]), "past the end"),
        ("text", "not str"),
    ]:
        with pytest.raises(ValueError, match=complaint):
            pool.read("k", [(0, 100)], into=into)
    with pytest.raises(ValueError, match="overlap"):
        pool.read_many([rangewell.ObjectRead("k", [(offset, 100)], memory[:100]) for offset in (0, 500)])
    assert not memory.any()


@pytest.mark.parametrize(
    "key", ["", "x" * 1025, "x" * 20_000_000, None], ids=["empty", "long", "huge", "None"]
)
def test_bad_keys(pool, key):
    for call in [
        lambda: pool.put(key, b"x"),
        lambda: pool.read(key, [(0, 1)]),
        lambda: pool.stat(key),
        lambda: pool.remove(key),
    ]:
        with pytest.raises(ValueError, match="key"):
            call()


def test_unusual_keys_are_fine(pool):
    keys = ["x" * 1024, "a/b", "a", "a\0b", "ключ", b"\xff\xfe"]
    for key in keys:
        assert pool.put(key, repr(key).encode())
    assert [pool.read(key) for key in keys] == [repr(key).encode() for key in keys]


@pytest.mark.parametrize(
    ("arguments", "complaint"),
    [
        ({"replicas": 4}, "replicas"),
        ({"replicas": 2**32 + 1}, "replicas"),
        ({"replicas": 0}, "replicas"),
        ({"replicas": -1}, "replicas"),
        ({"attributes": bytes(256 * 1024 + 1)}, "attributes"),
        ({"attributes": "text"}, "attributes"),
        ({"timeout": -1}, "timeout"),
        ({"timeout": math.nan}, "timeout"),
        ({"data": "text"}, "not str"),
        ({"data": [b"fine", 7]}, "not int"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_bad_puts(pool, arguments, complaint):
    with pytest.raises(ValueError, match=complaint):
        pool.put("k", **{"data": b"x", **arguments})
    assert pool.stat_many(["k"]) == [None]
    assert pool.put("k", b"x")


def test_an_object_larger_than_a_node_evicts_nothing(start_pool):
    with start_pool(memory="16MiB").connect() as pool:
        pool.put("small", b"kept", replicas=3)
        with pytest.raises(ValueError, match="node"):
            pool.put("large", bytes(17 << 20))
        assert pool.stat_many(["large"]) == [None]
        assert len(pool.stat("small").holders) == 3
        assert pool.read("small") == b"kept"


def test_no_pool_at_the_address():
    with socket.socket() as refusing, socket.create_server(("127.0.0.1", 0)) as silent:
        refusing.bind(("127.0.0.1", 0))
        for server in [refusing, silent]:
            address = f"127.0.0.1:{server.getsockname()[1]}"
            with pytest.raises(rangewell.Unavailable, match=address):
                rangewell.connect(address, timeout=0.3)


@pytest.mark.parametrize("address", ["", "no-port", "127.0.0.1:99999"])
def test_malformed_addresses(address):
    with pytest.raises(ValueError):
        rangewell.connect(address)


def genuine_handshake() -> bytes:
    """What a real client sends first."""
    with socket.create_server(("127.0.0.1", 0)) as server:
        with pytest.raises(rangewell.Unavailable):
            rangewell.connect(f"127.0.0.1:{server.getsockname()[1]}", timeout=2)
        with server.accept()[0] as connection:
            return connection.recv(65536)


def test_garbage_closes_only_its_own_connection(start_pool):
    huge_lengths = [b"\xff" * 64, b"\xff\xff\xff\x7f" * 16, b"\x7f\xff\xff\xff" * 16]
    garbage = [
        *huge_lengths,
        b"GET / HTTP/1.1\r\nHost: x\r\n\r\n" * 4,
        *(contents(100_000, i) for i in range(5)),
    ]
    greeting = genuine_handshake()
    cluster = start_pool()
    with cluster.connect() as pool:
        pool.put("k", b"before", replicas=3)
        for process in cluster.processes.values():
            host, port = process["listen"].split(":")
            for payload in [*garbage, *(greeting + junk for junk in huge_lengths)]:
                with (
                    socket.create_connection((host, port), PATIENCE) as peer,
                    contextlib.suppress(ConnectionError),
                ):
                    peer.sendall(payload)
                    while peer.recv(65536):  # Times out unless the server hangs up.
                        pass
            with socket.create_connection((host, port), PATIENCE) as unfinished:
                unfinished.sendall(greeting[:-1])
                assert pool.read("k", timeout=PATIENCE) == b"before"
        assert all(map(cluster.alive, cluster.processes))
        assert pool.put("after", b"x", replicas=3)


DYING_WRITER = """
import os, signal, sys, rangewell

size = 100_000_000
def die_early(sent):
    if 0 < sent < size / 2:
        os.kill(os.getpid(), signal.Signals[sys.argv[2]])
rangewell.connect(sys.argv[1]).put("k", b"x" * size, timeout=8, on_progress=die_early)
"""


@pytest.mark.parametrize("death", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_a_writer_that_dies_halfway_leaves_nothing(start_pool, death):
    cluster = start_pool(nodes=2, memory="128MiB")
    with cluster.connect() as pool, contextlib.ExitStack() as writers:

        def died_halfway() -> bool:
            """A writer can outrun its own signal, and must then have stored everything."""
            writer = writers.enter_context(start_python(DYING_WRITER, cluster.address, death.name))
            writers.callback(writer.kill)
            ending = os.waitid(os.P_PID, writer.pid, os.WEXITED | os.WSTOPPED | os.WNOWAIT)
            if pool.stat_many(["k"], timeout=PATIENCE) == [None]:
                return ending.si_status == death
            assert pool.read("k", timeout=PATIENCE) == b"x" * 100_000_000
            return not pool.remove("k")

        eventually(died_halfway)
        with pytest.raises(rangewell.Miss):
            pool.read("k", [(0, 1)])
        # This fits only if the dead writer's memory has come back, since that cannot be evicted.
        data = contents(100_000_000, "second writer")
        assert eventually(lambda: pool.put("k", data, timeout=PATIENCE), despite=TRANSIENT)
        assert pool.read("k", timeout=PATIENCE) == data
        assert pool.remove("k")
        eventually(lambda: [node["used"] for node in pool.status(PATIENCE)["nodes"]] == [0, 0])


@pytest.mark.parametrize("replicas", [0, 17])
def test_put_many_raises_for_a_number_of_replicas_that_no_pool_allows(pool, replicas: int) -> None:
    with pytest.raises(ValueError, match="replicas"):
        pool.put_many({"a": b"x", "b": b"y"}, replicas=replicas)
