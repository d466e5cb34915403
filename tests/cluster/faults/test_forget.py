"""`rangewell forget` ends the wait for dead processes, and refuses those that are alive."""

import json
import os
import pty
import re
import subprocess

import pytest

import rangewell
from local_pool import PATIENCE, LocalPool, eventually, free_address

BAD_INPUT = 2
KEYS = [f"k{i}" for i in range(16)]


def forget(cluster: LocalPool, *arguments: str) -> subprocess.CompletedProcess[bytes]:
    return cluster.run("forget", *arguments, stdin=subprocess.DEVNULL)


def forget_on_a_terminal(
    cluster: LocalPool, address: str, typed: bytes
) -> subprocess.CompletedProcess[bytes]:
    keyboard, terminal = pty.openpty()
    try:
        os.write(keyboard, typed)
        return cluster.run("forget", address, stdin=terminal)
    finally:
        os.close(keyboard)
        os.close(terminal)


def move(cluster: LocalPool, *names: str) -> None:
    """Starts processes that have ended, each at a new address."""
    moves = {cluster.processes[name]["listen"]: free_address() for name in names}
    for process in cluster.processes.values():
        process["argv"] = [
            ",".join(moves.get(part, part) for part in word.split(",")) for word in process["argv"]
        ]
        process["listen"] = moves.get(process["listen"], process["listen"])
    cluster.address = ",".join(moves.get(part, part) for part in cluster.address.split(","))
    cluster.restart(*names)


def listed(pool: rangewell.Pool) -> set[str]:
    return {node["address"] for node in pool.status(PATIENCE)["nodes"]}


def test_changes_wait_for_the_dead_until_they_are_forgotten(start_pool) -> None:
    cluster = start_pool(nodes=2, metas=1)
    with cluster.connect() as pool:
        assert pool.put_many(dict.fromkeys(KEYS, b"old"), PATIENCE) == [True] * len(KEYS)

    dead = cluster.address
    dead_nodes = {cluster.processes[name]["listen"] for name in cluster.names("node")}
    cluster.kill(*cluster.processes)
    move(cluster, *cluster.processes)

    command = f"`rangewell forget {dead}`"
    new = dict.fromkeys(KEYS, b"new")
    with cluster.connect() as pool:
        for outcome in pool.put_many(new, PATIENCE):
            assert isinstance(outcome, rangewell.Unavailable) and command in str(outcome)
        with pytest.raises(rangewell.Unavailable, match=re.escape(command)):
            pool.remove(KEYS[0], PATIENCE)
        eventually(lambda: command.encode() in cluster.run("status").stdout)
        assert not pool.status(PATIENCE)["serving"]
        metrics = cluster.get("meta:0", "/metrics")[1]
        assert f'rangewell_meta_awaited_servers{{addresses="{dead}"}} 1\n' in metrics  # The alert names it.
        assert json.loads(cluster.get("meta:0", "/status.json")[1])["awaited"] == [dead]

        unconfirmed = forget(cluster, dead)
        assert unconfirmed.returncode == BAD_INPUT and b"--yes" in unconfirmed.stderr
        assert pool.status(PATIENCE)["awaited"] == [dead]

        forgotten = forget(cluster, dead, "--yes")
        assert (forgotten.returncode, forgotten.stdout.decode()) == (0, f"{dead} is forgotten\n")
        eventually(lambda: pool.status(PATIENCE)["awaited"] == [])
        assert pool.put_many(new, PATIENCE) == [True] * len(KEYS)
        assert pool.read(KEYS[0], timeout=PATIENCE) == b"new"
        assert pool.remove(KEYS[0], PATIENCE)
        eventually(lambda: pool.status(PATIENCE)["serving"])

        # Nobody knows what the old nodes held, so they cost tombstones, and are listed until forgotten.
        assert dead_nodes < listed(pool)
        assert forget(cluster, *dead_nodes, "--yes").returncode == 0
        eventually(lambda: not dead_nodes & listed(pool))


@pytest.mark.parametrize("order", ["in turn", "nodes first", "servers first", "at once"])
def test_replacing_every_process_gracefully_needs_no_operator(start_pool, order: str) -> None:
    cluster = start_pool(nodes=3, metas=2)
    with cluster.connect() as pool:
        assert pool.put_many(dict.fromkeys(KEYS, b"old"), PATIENCE) == [True] * len(KEYS)

    nodes, metas = cluster.names("node"), cluster.names("meta")
    if order == "in turn":
        for name in metas + nodes:
            cluster.terminate(name)
            move(cluster, name)
            cluster.await_page(name, "/readyz")
            cluster.await_ready()
    else:
        for names in {"nodes first": [nodes, metas], "servers first": [metas, nodes]}.get(
            order, [nodes + metas]
        ):
            cluster.terminate(*names)
        move(cluster, *nodes, *metas)

    with cluster.connect() as pool:
        for key in KEYS:
            pool.remove(key, PATIENCE)
        assert pool.put_many(dict.fromkeys(KEYS, b"new"), PATIENCE) == [True] * len(KEYS)
        eventually(lambda: pool.status(PATIENCE)["serving"])


def test_a_live_process_is_refused(start_pool) -> None:
    cluster = start_pool()
    for name in ("meta:0", "node:0"):
        address = cluster.processes[name]["listen"]
        refused = forget(cluster, address, "--yes")
        assert refused.returncode == BAD_INPUT
        assert f"{address} has just been heard from" in refused.stderr.decode()


def test_on_a_terminal_only_a_yes_forgets(start_pool) -> None:
    cluster = start_pool()
    dead = cluster.processes["node:0"]["listen"]
    cluster.kill("node:0")
    eventually(lambda: b"--yes" in forget(cluster, dead).stderr)  # It is no longer taken to be alive.

    declined = forget_on_a_terminal(cluster, dead, b"\n")
    assert declined.returncode == BAD_INPUT and f"Declare {dead} dead?" in declined.stderr.decode()
    assert forget_on_a_terminal(cluster, dead, b"y\n").stdout.decode() == f"{dead} is forgotten\n"
    again = forget(cluster, dead)
    assert (again.returncode, again.stdout.decode()) == (0, f"nothing waits for {dead}\n")
    with cluster.connect() as pool:
        eventually(lambda: dead not in listed(pool))
