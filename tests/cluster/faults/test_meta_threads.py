"""A meta server with several threads, which fail, return and leave together."""

import re
import socket

from cluster.workload import assert_readable, fill, reading
from local_pool import LocalPool, eventually, run_program

THREADS = 3


def reserve_ports() -> list[socket.socket]:
    """In a row. As with `free_address`, a server can listen on them."""
    while True:
        sockets = [socket.socket() for _ in range(THREADS)]
        try:
            for index, each in enumerate(sockets):
                each.bind(("127.0.0.1", sockets[0].getsockname()[1] + index))
                each.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            return sockets
        except (OSError, OverflowError):
            for each in sockets:
                each.close()


def series(cluster: LocalPool, server: str, name: str) -> dict[str, float]:
    """By their labels."""
    found = re.findall(rf"^rangewell_meta_{name}(\S*) (\S+)$", cluster.get(server, "/metrics")[1], re.M)
    return {labels: float(value) for labels, value in found}


def test_all_threads_own_shards_and_fail_and_leave_together(start_pool, ledger):
    cluster = start_pool(ledger=ledger)
    objects = fill(cluster)
    reserved = reserve_ports()
    addresses = [f"127.0.0.1:{each.getsockname()[1]}" for each in reserved]
    cluster.terminate("meta:0")
    argv = cluster.processes["meta:0"]["argv"]
    argv[argv.index("--listen") + 1] = addresses[0]
    cluster.address = f"{cluster.id}@{cluster.address}"  # The pool will not know its old address.
    argv.append(f"--threads={THREADS}")

    def start() -> None:
        cluster.restart("meta:0")
        cluster.await_page("meta:0", "/readyz")
        cluster.await_ready()

    with reading(cluster, objects.copy()):
        start()
        with cluster.connect() as pool:
            assert {meta["address"] for meta in pool.status()["metas"] if meta["shards"]} >= set(addresses)
        objects |= fill(cluster, count=64, prefix="with threads")
        commits = series(cluster, "meta:0", "commits_total")
        assert commits.keys() == {f'{{thread="{index}"}}' for index in range(THREADS)}
        assert all(commits.values())

        cluster.kill("meta:0")
        assert_readable(cluster, objects)
        objects |= fill(cluster, prefix="after the crash")
        start()
        cluster.terminate("meta:0")
        eventually(lambda: series(cluster, "meta:1", "members") == {"": 1})
    assert "has left the pool" in (cluster.directory / "meta-0.log").read_text().splitlines()[-1]
    assert_readable(cluster, objects)


def test_threads_need_ports_to_follow_the_first(start_pool):
    cluster = start_pool()
    argv = cluster.processes["meta:0"]["argv"]
    flags = [f"--pool-id={cluster.id}", *cluster.ledger_flags(), "--listen=127.0.0.1:0", "--threads=2"]
    result = run_program(argv[1], *flags, "--advertise=127.0.0.1:65535")
    assert result.returncode != 0 and b"too few ports" in result.stderr
