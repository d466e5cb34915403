"""A pool that a meta server founds by itself passes for no other, and awaits drives that may be another's."""

import time
from collections.abc import Callable
from pathlib import Path

import rangewell
from cluster.workload import assert_readable, fill
from local_pool import TRANSIENT, LocalPool, eventually, free_address

StartPool = Callable[..., LocalPool]
META, NODE = "meta:0", "node:0"
ONE_OF_EACH = {"nodes": 1, "replicas": 1, "metas": 1}


def set_flag(cluster: LocalPool, name: str, flag: str, value: str) -> None:
    argv = cluster.processes[name]["argv"]
    argv[argv.index(flag) + 1] = value


def id_once_serving(cluster: LocalPool) -> object:
    def put() -> object:
        with cluster.connect() as pool:
            pool.put("new", b"new")
            return pool.status()["pool_id"]

    return eventually(put, despite=TRANSIENT)


def await_words(cluster: LocalPool, name: str, words: str) -> None:
    log = cluster.directory / f"{name.replace(':', '-')}.log"
    eventually(lambda: words in log.read_text(errors="replace"))


def move_to_a_new_server(cluster: LocalPool, ledger: Path) -> str:
    """The nodes keep their memory. Gives the address of the former server, which is stopped."""
    nodes = cluster.names("node")
    cluster.kill(META)
    cluster.terminate(*nodes)
    former, cluster.address = cluster.address, free_address()
    set_flag(cluster, META, "--listen", cluster.address)
    set_flag(cluster, META, "--ledger", f"sqlite:{ledger}")
    for name in nodes:
        set_flag(cluster, name, "--pool", cluster.address)
    cluster.restart(META, *nodes)
    return former


def test_kept_memory_does_not_give_a_silent_pools_id_to_unrelated_servers(
    start_pool: StartPool, tmp_path: Path
) -> None:
    cluster = start_pool(**ONE_OF_EACH)
    own_id = id_once_serving(cluster)
    move_to_a_new_server(cluster, tmp_path / "empty.db")
    await_words(cluster, NODE, "stays out")
    cluster.terminate(NODE)  # Its new --pool does not become a former one.
    cluster.restart(NODE)
    for name in ("node:1", "node:2"):  # A new pool needs most of the nodes.
        cluster.add_node(name)
    assert id_once_serving(cluster) != own_id


def test_but_it_does_if_the_node_is_given_the_former_servers_too(
    start_pool: StartPool, tmp_path: Path
) -> None:
    cluster = start_pool(**ONE_OF_EACH)
    objects, own_id = fill(cluster), id_once_serving(cluster)
    former = move_to_a_new_server(cluster, tmp_path / "empty.db")
    await_words(cluster, NODE, "add one of their addresses to --pool")
    cluster.terminate(NODE)
    set_flag(cluster, NODE, "--pool", f"{cluster.address},{former}")
    cluster.restart(NODE)
    assert id_once_serving(cluster) == own_id
    assert_readable(cluster, objects)


def test_an_empty_node_remains_a_witness_meanwhile(start_pool: StartPool, tmp_path: Path) -> None:
    cluster, witness = start_pool(**ONE_OF_EACH), "node:1"
    objects = fill(cluster)
    cluster.add_node(witness)
    cluster.await_page(witness, "/readyz")
    former = move_to_a_new_server(cluster, tmp_path / "empty.db")
    await_words(cluster, witness, "stays out")
    time.sleep(13)  # Longer than it would wait among the servers of a pool that `init` made.
    cluster.terminate(NODE, witness)
    for name in (NODE, witness):
        set_flag(cluster, name, "--pool", f"{cluster.address},{former}")
    cluster.restart(NODE, witness)
    id_once_serving(cluster)
    eventually(lambda: [assert_readable(cluster, objects)], despite=(rangewell.Miss,))


def test_no_pool_begins_while_the_ledger_and_every_drive_may_be_unmounted(
    start_pool: StartPool, tmp_path: Path
) -> None:
    cluster = start_pool(**ONE_OF_EACH)
    cluster.add_node("node:1")
    cluster.kill(META, NODE, "node:1")
    set_flag(cluster, META, "--ledger", f"sqlite:{tmp_path / 'empty.db'}")
    cluster.processes[NODE]["argv"] += [
        f"--disk={tmp_path / 'ssd'}",
        "--disk-size=16MiB",
        "--skip-missing-disks",
    ]
    began = time.monotonic()
    cluster.restart(META, NODE)
    await_words(cluster, META, "can read none of their disks, so nothing is served")
    cluster.restart("node:1")  # It has no drive to miss.
    id_once_serving(cluster)
    assert time.monotonic() - began >= 30
