"""Ways to take etcd over its quota."""

import base64
import contextlib
import json
import os
import signal
import socket
import urllib.error
from collections.abc import Iterator
from pathlib import Path

from local_pool import LocalPool, eventually

QUOTA = 48 << 20  # For `filled_by_snapshots`.


def call(cluster: LocalPool, member: str, path: str, **request) -> dict:
    address = cluster.processes[member]["listen"]
    with cluster.ask_etcd(address, f"/v3/{path}", json.dumps(request).encode()) as answer:
        return json.load(answer)


def overfill(cluster: LocalPool, key: bytes = b"junk") -> bool:
    """Adds a MiB to etcd's history, and says whether that was refused for want of space."""
    cell = {"key": base64.b64encode(key).decode(), "value": base64.b64encode(bytes(2**20)).decode()}
    try:
        call(cluster, "etcd:0", "kv/put", **cell)
    except urllib.error.HTTPError as refusal:
        return b"space exceeded" in refusal.read()
    return False


def signal_snapshot_watches(cluster: LocalPool, number: signal.Signals) -> None:
    """Sends it to the process with which each member's guard ends snapshots."""
    members = {str(cluster.processes[member]["pid"]) for member in cluster.names("etcd")}
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            pid, name, _, parent = stat.read_text().split()[:4]
            if name == "(snapshot-watch)" and parent in members:
                os.kill(int(pid), number)


@contextlib.contextmanager
def filled_by_snapshots(cluster: LocalPool, *members: str) -> Iterator[None]:
    """Leaves snapshots of those members unread, and writes until they raise the alarm. No guard steps in."""

    def status(member: str) -> dict:
        return eventually(lambda: call(cluster, member, "maintenance/status"), despite=(OSError,))

    def alarmed() -> bool:
        refused = overfill(cluster)
        with contextlib.suppress(urllib.error.HTTPError):
            call(
                cluster,
                "etcd:0",
                "kv/compaction",
                revision=status("etcd:0")["header"]["revision"],
                physical=True,
            )
        return refused

    for i in range(12):  # More than the buffers on a snapshot's way usually hold.
        eventually(lambda i=i: [overfill(cluster, b"ballast%d" % i)], despite=(OSError,))
    with contextlib.ExitStack() as snapshots:

        def stall(member: str) -> None:
            eventually(lambda: int(status(member)["dbSizeInUse"]) > 12 << 20)
            host, port = cluster.processes[member]["listen"].split(":")
            plain = socket.create_connection((host, int(port)))
            snapshot = snapshots.enter_context(cluster.etcd_tls().wrap_socket(plain, server_hostname=host))
            snapshot.sendall(
                b"POST /v3/maintenance/snapshot HTTP/1.1\r\nHost: etcd\r\nContent-Length: 2\r\n\r\n{}"
            )
            assert snapshot.recv(12) == b"HTTP/1.1 200"

        # Those buffers grow with the machine's load, and may take a whole snapshot after all.
        def fills() -> bool:
            signal_snapshot_watches(cluster, signal.SIGSTOP)
            for member in members:
                stall(member)
            return any(alarmed() for _ in range(QUOTA >> 20))

        eventually(fills, despite=(OSError,))
        for other in set(cluster.names("etcd")) - set(members):
            assert int(status(other)["dbSize"]) < 0.9 * QUOTA
        yield
