"""A token that may only read costs the other tenants no object, no put and no node."""

import contextlib
import hashlib
import os
import socket
import time
from pathlib import Path

import pytest

import rangewell
from cluster.raw_peer import OK, READ_HEADER_BYTES, RawPeer, _varint, field, frame, version_id
from cluster.secured import make_token
from local_pool import PATIENCE, TRANSIENT, eventually, start_python
from security.attacker import GET_MANIFEST, MIB, READ, TEN_MINUTES_US, Attacker, assert_serves
from security.local_peer import RECORD, REFERENCE, WANT_RING, LocalPeer

LENT = 32  # A flag in the header of a read's answer.
ONE_NODE = {"nodes": 1, "metas": 1, "replicas": 1, "secure": True}


def read(version: str, *pattern: int, time_left_us: int = TEN_MINUTES_US) -> bytes:
    """`pattern` is a gap, a length, a stride and a count."""
    extents = b"".join(map(_varint, pattern))
    return frame(field(READ, field(1, version_id(version)) + field(2, extents) + field(3, time_left_us)))


def store(cluster, namespace: str, count: int, size: int) -> list[str]:
    """Returns the versions that are left."""
    with cluster.connect(namespace) as pool:
        for i in range(count):
            pool.put(f"k{i}", bytes(size), timeout=PATIENCE)
        infos = pool.stat_many([f"k{i}" for i in range(count)], timeout=PATIENCE)
    return [info.version for info in infos if info]


def test_two_names_with_one_hash_are_two_namespaces(start_pool):
    ours, theirs, secret = "t-d8effb305e7d30", "t-55e360b1d3a898", b"the victim's private conversation"
    assert hashlib.sha256(ours.encode()).digest()[:7] == hashlib.sha256(theirs.encode()).digest()[:7]
    cluster = start_pool(**ONE_NODE)
    node, token = cluster.processes["node:0"]["listen"], make_token(cluster, "read", ours)
    [bait] = store(cluster, ours, 1, 65536)
    with cluster.connect(theirs) as victim:
        victim.put("chat", secret, timeout=PATIENCE)
        version = victim.stat("chat", timeout=PATIENCE).version
    with LocalPeer(node, token) as spy:
        assert spy.ask(bait, 65536) == OK
        assert spy.descriptors and secret not in spy.everything_visible()
    with RawPeer(node).log_in(token) as spy:
        assert spy.response(GET_MANIFEST, version_id(version)) != OK
        assert spy.read(version) != OK


def test_a_pool_with_a_secret_shares_memory_only_if_it_is_told_to(start_pool):
    cluster = start_pool(**ONE_NODE, share_memory=False)
    with pytest.raises(ConnectionRefusedError):
        LocalPeer(cluster.processes["node:0"]["listen"], make_token(cluster, "read", "evil"))
    assert_serves(cluster)


def test_no_page_is_lent_to_a_tenants_socket(start_pool):
    cluster = start_pool(**ONE_NODE)
    [version] = store(cluster, "evil", 1, 8 * MIB)
    with Attacker(cluster, "read") as attacker:
        peer = attacker.dial(attacker.nodes[0], source="127.0.0.2")
        peer.send(read(version, 0, 8 * MIB, 0, 1))
        answer, flags = peer.hear_read_header()
        assert answer == OK and not flags & LENT


def test_views_of_tiny_objects_cannot_use_up_the_memory_for_attributes(start_pool, monkeypatch):
    monkeypatch.setenv("RANGEWELL_SHARED_MEMORY", "1")
    cluster = start_pool(**ONE_NODE)
    with cluster.connect("evil") as evil, contextlib.ExitStack() as views:
        with pytest.raises(rangewell.Busy, match="views"):
            for i in range(100):  # 25 MiB of the 34 that there are.
                evil.put(f"a{i}", b"x", attributes=bytes(256 << 10), timeout=PATIENCE)
                views.enter_context(evil.view(f"a{i}", [(0, 1)], timeout=PATIENCE))
        assert_serves(cluster)


def test_stalled_answers_are_charged_to_their_token(start_pool):
    cluster = start_pool(**ONE_NODE)
    [version] = store(cluster, "evil", 1, 16 * MIB)
    with Attacker(cluster, "read") as attacker:
        answers = []
        for _ in range(300):
            peer = attacker.dial(attacker.nodes[0])
            peer.send(read(version, 0, 16 * MIB, 0, 1))
            answers.append(peer.hear_read_header()[0])
        assert answers[0] == OK and answers[-1] != OK
        port = f":{int(attacker.nodes[0].rpartition(':')[2]):04X}"
        rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
        assert sum(int(row[4].split(":")[0], 16) for row in rows if row[1].endswith(port)) < 64 * MIB
        assert_serves(cluster)


def test_a_rings_pages_go_with_its_connection(start_pool):
    cluster = start_pool(**ONE_NODE)
    with LocalPeer(cluster.processes["node:0"]["listen"], make_token(cluster, "read", "evil")) as peer:
        peer.send(RECORD.pack(WANT_RING, 0, 0, 0))
        peer.receive(RECORD.size)
        [ring] = peer.descriptors
        head = field(11, bytes(MIB))[:4]  # Of a frame that is refused, and skipped.
        peer.send_inline(frame(head + bytes(MIB))[:-MIB])
        peer.send(RECORD.pack(REFERENCE, MIB, 0, 0))
        eventually(lambda: os.fstat(ring).st_blocks > 0)
        peer.socket.close()
        eventually(lambda: os.fstat(ring).st_blocks == 0)


def test_descriptors_that_wait_for_a_full_socket_are_charged(start_pool):
    cluster = start_pool(**ONE_NODE, memory="256MiB")
    cluster.terminate("node:0")
    node = cluster.processes["node:0"]
    node["argv"][:0] = ["prlimit", "--nofile=600:600"]
    cluster.restart("node:0")
    cluster.await_ready()
    [version] = store(cluster, "evil", 1, 32 * MIB)
    token = make_token(cluster, "read", "evil")
    small, in_many_slabs = read(version, 0, 12288, 0, 1), read(version, 0, 4096, 2 * MIB, 14)
    with contextlib.ExitStack() as peers:
        trial = peers.enter_context(LocalPeer(node["listen"], token))
        trial.send_inline(small * 100)
        sizes = [-1]

        def socket_is_full() -> bool:
            sizes.append(len(trial.socket.recv(2 * MIB, socket.MSG_PEEK)))
            return len(sizes) > 5 and sizes[-1] == sizes[-5]

        eventually(socket_is_full)
        with contextlib.suppress(OSError, AssertionError):
            for _ in range(120):
                peer = peers.enter_context(LocalPeer(node["listen"], token))
                peer.send_inline(small * (sizes[-1] // (12288 + 30)) + in_many_slabs)
                time.sleep(0.005)
        assert len(os.listdir(f"/proc/{node['pid']}/fd")) < 450
        assert_serves(cluster)


def test_revocations_cost_a_nearly_empty_node_nothing(start_pool):
    cluster = start_pool(**ONE_NODE)
    log, names = cluster.directory / "node-0.log", []
    for turn in range(9):
        for tenant in range(4):
            names.append(f"tenant-{turn}-{tenant}")
            store(cluster, names[-1], 1, 100)
        secret = cluster.directory / "secret"
        secret.write_text(secret.read_text() + f"revoke nobody-{turn}\n")
        eventually(lambda turn=turn: log.read_text().count("new ones are in use") > turn)
    for name in names:
        with cluster.connect(name) as pool:
            assert eventually(lambda pool=pool: pool.read("k0"), despite=TRANSIENT) == bytes(100)


def test_a_certificate_that_cannot_be_used_holds_up_no_revocation(start_pool):
    cluster = start_pool(**ONE_NODE, tls=True)
    token, authority = make_token(cluster, "read", "evil", name="evil"), cluster.directory / "ca.pem"
    (cluster.directory / "key.pem").write_text("not yet renewed")
    with (cluster.directory / "secret").open("a") as secret:
        secret.write("revoke evil\n")

    def refused() -> bool:
        try:
            rangewell.connect(cluster.address, "evil", token=token, tls_ca_file=authority).close()
        except rangewell.Denied:
            return True
        return False

    eventually(refused, despite=TRANSIENT)


def test_a_token_with_many_busy_connections_takes_turns_with_the_others(start_pool):
    cluster = start_pool(**ONE_NODE)
    [version] = store(cluster, "evil", 1, 65536)
    [own] = store(cluster, "victim", 1, 1)
    costly = read(version, 0, 1, 2, 65536)  # It is refused, but only once its extents have been laid out.
    with Attacker(cluster, "read") as attacker:
        victim = attacker.dial(attacker.nodes[0], token=make_token(cluster, "read", "victim"))
        peers = [attacker.dial(attacker.nodes[0]) for _ in range(200)]
        cluster.pause("node:0")  # So that they all begin together.
        for peer in peers:
            peer.send(costly * 600)
        cluster.resume("node:0")

        def answers_to_one_peer() -> int:
            return len(peers[0].socket.recv(MIB, socket.MSG_PEEK)) // READ_HEADER_BYTES

        # Without turns, each connection gets an answer for each of the victim's.
        while (before := answers_to_one_peer()) < 300:
            for _ in range(20):
                assert victim.response(GET_MANIFEST, version_id(own)) == OK
            if answers_to_one_peer() - before < 10:
                return
        pytest.fail("the victim never got ahead")


READER = """
import sys, threading, rangewell
pool = rangewell.connect(sys.argv[1], "ours", token=sys.argv[2], timeout=60)
def read():
    into = bytearray(int(sys.argv[3]))
    while True:
        try:
            pool.read("large", into=into, timeout=2)
        except rangewell.Error:
            pass
pool.read("large", timeout=60)
for _ in range(12):
    threading.Thread(target=read).start()
print("reading", flush=True)
"""


def test_readers_of_a_scattered_object_keep_no_other_namespaces_puts_out(start_pool):
    cluster = start_pool(**ONE_NODE | {"memory": "64MiB"}, share_memory=True)
    small, keys = bytes(MIB // 4), [f"k{i}" for i in range(245)]
    size, token = len(small) * len(keys[::4]), make_token(cluster, "read", "ours")
    with cluster.connect("ours") as ours, cluster.connect("theirs") as theirs:
        for key in keys:
            ours.put(key, small, PATIENCE)
        for key in keys[::4]:
            ours.remove(key, PATIENCE)
        ours.put("large", bytes(size), PATIENCE)
        for key in keys[1::2]:
            ours.remove(key, PATIENCE)
        with start_python(READER, cluster.address, token, size, RANGEWELL_SHARED_MEMORY="0") as reader:
            try:
                assert reader.stdout.readline() == "reading\n"
                refusals = 0
                for key in keys[:40]:
                    try:
                        theirs.put(key, small, PATIENCE)
                        refusals = 0
                    except rangewell.Busy:
                        refusals += 1
                        time.sleep(0.05)
                    assert refusals < 10
            finally:
                reader.kill()
