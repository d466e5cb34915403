"""A go-between on a TCP path, which can delay, damage or reset what passes."""

import contextlib
import socket
import struct
import threading
from collections.abc import Callable

from local_pool import TRANSIENT, LocalPool, eventually

Change = Callable[[bytes], bytes]


class Proxy:
    """`up` and `down` see each block of bytes. They may sleep, change it, or raise OSError for a reset."""

    def __init__(self, target: str, host: str = "127.0.0.1") -> None:
        self.target = target
        self.up: Change | None = None
        self.down: Change | None = None
        self._listener = socket.create_server((host, 0), backlog=1024)
        self.address = "{}:{}".format(*self._listener.getsockname())
        threading.Thread(target=self._accept, daemon=True).start()

    def __enter__(self) -> "Proxy":
        return self

    def __exit__(self, *_: object) -> None:
        self._listener.shutdown(socket.SHUT_RDWR)

    def _accept(self) -> None:
        with self._listener, contextlib.suppress(OSError):
            while True:
                near = self._listener.accept()[0]
                threading.Thread(target=self._serve, args=(near,), daemon=True).start()

    def _serve(self, near: socket.socket) -> None:
        host, port = self.target.rsplit(":", 1)
        with near, contextlib.suppress(OSError), socket.create_connection((host, int(port))) as far:
            for end in (near, far):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                end.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            answers = threading.Thread(target=self._pump, args=(far, near, "down"), daemon=True)
            answers.start()
            self._pump(near, far, "up")
            answers.join()

    def _receive(self, source: socket.socket) -> bytes:
        return source.recv(1 << 18)

    def _pump(self, source: socket.socket, sink: socket.socket, way: str) -> None:
        with contextlib.suppress(OSError):
            while data := self._receive(source):
                change = getattr(self, way)
                sink.sendall(change(data) if change else data)
        for end in (source, sink):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RD)


def put_behind_proxy(cluster: LocalPool, name: str, host: str = "127.0.0.1") -> Proxy:
    """Restarts a server so that everyone reaches it through the proxy that is returned."""
    server = cluster.processes[name]
    proxy = Proxy(server["listen"], host)
    cluster.terminate(name)
    server["argv"] += ["--advertise", proxy.address] + ["--sockets-only"] * name.startswith("node")
    cluster.address = cluster.address.replace(server["listen"], proxy.address)
    server["listen"] = proxy.address
    cluster.restart(name)
    nodes = {cluster.processes[node]["listen"] for node in cluster.names("node")}

    def ready() -> bool:
        with cluster.connect() as pool:
            status = pool.status()
        return status["serving"] and {node["address"] for node in status["nodes"] if node["up"]} == nodes

    eventually(ready, despite=TRANSIENT)
    return proxy
