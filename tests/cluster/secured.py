"""What the tests of access and of TLS share."""

import contextlib
import ctypes
import os
import select
import socket
import threading
from collections.abc import Callable, Iterator
from pathlib import Path

import rangewell
from local_pool import PATIENCE, TRANSIENT, LocalPool, eventually, run_program


def output_of(*arguments: object, **options) -> str:
    result = run_program(*arguments, **options)
    assert result.returncode == 0, result.stderr
    return result.stdout.decode().strip()


def make_token(cluster: LocalPool, right: str, *namespaces: str, name: str = "test") -> str:
    secret = cluster.directory / "secret"
    return output_of("token", f"--secret-file={secret}", f"--allow={right}", f"--name={name}", *namespaces)


def replace(path: Path, *lines: str) -> None:
    draft = path.with_suffix(".draft")
    draft.write_text("\n".join(lines))
    draft.rename(path)


def await_reloaded(path: Path) -> None:
    """A client says nothing, but it opens a file to see a change, to load it, and then for its next look."""
    libc, in_open = ctypes.CDLL(None), 0x20
    with open(libc.inotify_init1(os.O_CLOEXEC), "rb", buffering=0) as events:
        assert libc.inotify_add_watch(events.fileno(), bytes(path), in_open) >= 0
        for _ in range(3):
            assert select.select([events], [], [], PATIENCE)[0]
            events.read(4096)


def spoil_certificate(cluster: LocalPool, name: str) -> rangewell.Pool:
    """Gives one server an authority of its own, and returns a client that alone does not trust it."""
    own, authorities = cluster.directory / "own", cluster.directory / "ca.pem"
    output_of("certs", own, "127.0.0.1")
    (own / "trusted.pem").write_text(authorities.read_text())
    replace(authorities, authorities.read_text(), (own / "ca.pem").read_text())
    eventually(lambda: all("new ones are in use" in log for log in logs(cluster).values()))
    cluster.kill(name)
    moved = {str(cluster.directory / file): str(own / file) for file in ("cert.pem", "key.pem")}
    cluster.processes[name]["argv"] = [moved.get(word, word) for word in cluster.processes[name]["argv"]]
    cluster.restart(name)
    cluster.await_page(name, "/readyz")
    cluster.await_ready()
    with cluster.connect() as pool:
        eventually(lambda: all(meta["shards"] for meta in pool.status()["metas"]), despite=TRANSIENT)
    return rangewell.connect(cluster.address, tls_ca_file=own / "trusted.pem", timeout=PATIENCE)


def logs(cluster: LocalPool) -> dict[str, str]:
    """Of the nodes and meta servers."""
    names = cluster.names("node") + cluster.names("meta")
    return {name: Path(cluster.processes[name]["log"]).read_text() for name in names}


@contextlib.contextmanager
def serving(handle: Callable[[socket.socket], None]) -> Iterator[str]:
    """Gives an address, at which each connection is handled on a thread."""
    threads = []

    def serve(connection: socket.socket) -> None:
        with connection, contextlib.suppress(OSError):
            handle(connection)

    def accept() -> None:
        with contextlib.suppress(OSError):
            while True:
                threads.append(threading.Thread(target=serve, args=[listener.accept()[0]]))
                threads[-1].start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        acceptor = threading.Thread(target=accept)
        acceptor.start()
        try:
            yield f"127.0.0.1:{listener.getsockname()[1]}"
        finally:
            listener.shutdown(socket.SHUT_RDWR)
            acceptor.join()
            for thread in threads:
                thread.join()


def pass_on(one: socket.socket, other: socket.socket, seen: list[bytes]) -> None:
    """Carries bytes both ways until either end closes."""
    while True:
        for source in select.select([one, other], [], [])[0]:
            seen.append(source.recv(1 << 16))
            if not seen[-1]:
                return
            (other if source is one else one).sendall(seen[-1])


def connect_to(address: str) -> socket.socket:
    host, port = address.split(":")
    return socket.create_connection((host, int(port)))
