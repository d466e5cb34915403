"""A tenant who has a valid token and speaks the protocol by hand. See src/wire/messages.proto."""

import contextlib
import hashlib
import os
import re
import socket
import time
from pathlib import Path

from cluster.raw_peer import OK, RawPeer, field, fields, frame, version_id
from cluster.secured import make_token
from local_pool import BUILD, PATIENCE, LocalPool

VERDICT, READ, WRITE, SEAL, GET_MANIFEST = 3, 4, 6, 7, 8
LOOKUP, PLACEMENTS, PLACE, COMMIT, REMOVE, GET_MAP, SPREAD = 10, 11, 12, 13, 14, 15, 19
DRAIN, WITHDRAW, SMALL_WRITES = 40, 41, 42
REFUSALS = 42  # In a response.
MISS, INVALID, CORRUPT = 2, 7, 8

EMPTY_MANIFEST = bytes(8)
TEN_MINUTES_US = 600 * 10**6
MIB = 1 << 20


def new_version() -> str:
    return hashlib.sha256(b"evil").hexdigest()[:14] + os.urandom(9).hex()


def naming(key: str, version: str) -> bytes:
    """How a Write, a Commit and a Remove begin."""
    return field(1, f"evil/{key}") + field(2, version_id(version))


def write_header(key: str, version: str, size: int) -> bytes:
    return frame(field(WRITE, naming(key, version) + field(3, size) + field(4, TEN_MINUTES_US)))


def sealed_empty(key: str, version: str) -> bytes:
    """The frames that leave an empty replica awaiting its commit. They are answered by one response."""
    return write_header(key, version, 0) + frame(field(SEAL, field(1, EMPTY_MANIFEST)))


def commit(key: str, version: str, manifest: bytes, *holders: str) -> bytes:
    return naming(key, version) + field(3, manifest) + b"".join(field(4, holder) for holder in holders)


def pipeline(peer: RawPeer, requests: list[bytes]) -> set[int]:
    """Sends requests that each get one response, and returns the answers."""
    answers, deadline = set(), time.monotonic() + PATIENCE
    for first in range(0, len(requests), 128):
        batch = requests[first : first + 128]
        peer.send(b"".join(batch))
        answers |= {fields(peer.hear()[VERDICT]).get(1, 0) for _ in batch}
        assert time.monotonic() < deadline, f"only {first} of {len(requests)} requests were answered"
    return answers


class Attacker(contextlib.ExitStack):
    """Its namespace is "evil". Its connections stay open until it is closed."""

    def __init__(self, cluster: LocalPool, right: str = "write") -> None:
        super().__init__()
        self.token = make_token(cluster, right, "evil", name=f"evil-{right}")
        self.nodes = [cluster.processes[name]["listen"] for name in cluster.names("node")]
        self.metas = [cluster.processes[name]["listen"] for name in cluster.names("meta")]

    def dial(self, address: str, source: str = "127.0.0.1", token: str | None = None) -> RawPeer:
        connection = socket.socket()
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)  # So that it can stall an answer.
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.bind((source, 0))
        host, port = address.split(":")
        connection.connect((host, int(port)))
        return self.enter_context(RawPeer(connection)).log_in(token or self.token)

    def seal_empty(self, node: str, key: str, version: str) -> None:
        """Leaves an empty replica that awaits its commit."""
        peer = self.dial(node)
        peer.send(write_header(key, version, 0))
        assert peer.response(SEAL, field(1, EMPTY_MANIFEST)) == OK


def peak_mib(cluster: LocalPool, name: str) -> int:
    """0 under a sanitizer, whose own memory is several times the program's."""
    if "san" in BUILD.name:
        return 0
    status = Path(f"/proc/{cluster.processes[name]['pid']}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10


def assert_serves(cluster: LocalPool) -> None:
    """Another tenant can put on every node, read and remove."""
    key = os.urandom(8).hex()
    with cluster.connect("victim") as victim:
        assert victim.put(key, key.encode(), replicas=len(cluster.names("node")), timeout=PATIENCE)
        assert victim.read(key, timeout=PATIENCE) == key.encode()
        assert victim.remove(key, timeout=PATIENCE)
