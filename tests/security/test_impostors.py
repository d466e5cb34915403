"""Without TLS, a stranger who passes a handshake on to a real server is never given a proof."""

import contextlib
import socket
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest

import rangewell
from cluster.raw_peer import RawPeer
from cluster.secured import connect_to, make_token, pass_on, serving
from local_pool import PATIENCE, TRANSIENT, eventually


def hear_handshake(peer: RawPeer) -> bytes:
    head = peer.receive(8)
    return head + peer.receive(struct.unpack("<H", head[6:])[0] + 4)


def steal_proof(caller: RawPeer, greeting: bytes, target: str) -> bytes:
    with eventually(lambda: RawPeer(target), despite=(ConnectionError,)) as server:
        server.send(greeting)
        caller.send(hear_handshake(server))
        return caller.receive(32)


def take_port(cluster, name: str) -> socket.socket:
    cluster.kill(name)
    host, port = cluster.processes[name]["listen"].split(":")
    listener = socket.create_server((host, int(port)))
    listener.settimeout(PATIENCE)
    return listener


def forwarding(target: str):
    """As a load balancer or an address translator does."""

    def forward(connection):
        with connect_to(target) as server:
            pass_on(connection, server, [])

    return serving(forward)


@pytest.mark.parametrize("target", ["meta:0", "node:0"])
def test_on_the_port_of_a_stopped_server(start_pool, target):
    cluster = start_pool(secure=True)
    with take_port(cluster, "meta:1") as listener, RawPeer(listener.accept()[0]) as caller:
        greeting = hear_handshake(caller)
        assert b"/server/" in greeting
        assert steal_proof(caller, greeting, cluster.processes[target]["listen"]) == b""


def test_that_gives_the_port_back_to_its_owner(start_pool):
    """The server's address is then the one that was dialed."""
    cluster = start_pool(secure=True)
    address, token = cluster.processes["meta:1"]["listen"], make_token(cluster, "read", "victim")
    with ThreadPoolExecutor() as threads, contextlib.ExitStack() as callers:
        with take_port(cluster, "meta:1") as listener:
            client = threads.submit(lambda: rangewell.connect(address, token=token, timeout=PATIENCE).close())
            greeting = b""
            while b"/victim" not in greeting:
                caller = callers.enter_context(RawPeer(listener.accept()[0]))
                greeting = hear_handshake(caller)
        cluster.restart("meta:1")
        assert steal_proof(caller, greeting, address) == b""
        client.result()


def test_a_pool_is_reached_through_a_load_balancer(start_pool):
    cluster = start_pool(secure=True)
    with forwarding(cluster.processes["meta:0"]["listen"]) as service:
        argv = cluster.processes["node:0"]["argv"]
        argv[argv.index("--pool") + 1] = service
        cluster.kill("node:0")
        cluster.restart("node:0")
        with rangewell.connect(service, token_file=cluster.directory / "token", timeout=PATIENCE) as client:
            eventually(lambda: client.put("k", b"data", replicas=3) or True, despite=TRANSIENT)
            assert client.read("k", timeout=PATIENCE) == b"data"
        cluster.kill("node:0")


@pytest.mark.parametrize("name", ["node:0", "meta:0"])
def test_a_server_advertises_a_translated_address(start_pool, name):
    cluster = start_pool(secure=True, metas=1, nodes=2)
    with forwarding(cluster.processes[name]["listen"]) as translated:
        cluster.terminate(name)
        cluster.processes[name]["argv"] += ["--advertise", translated]
        cluster.restart(name)

        def round_trip() -> bool:
            with cluster.connect() as client:
                client.put("k", b"data", replicas=2)
                return client.read("k") == b"data"

        try:
            eventually(round_trip, despite=TRANSIENT)
        finally:
            cluster.kill(name)
