"""Nodes are drained and every process is restarted, while clients notice nothing."""

import concurrent.futures
import json
from concurrent.futures import ThreadPoolExecutor

import pytest

import rangewell
from cluster.raw_peer import RawPeer, greeting
from cluster.secured import make_token
from cluster.workload import assert_readable, fill, holders, reading, writing
from local_pool import PATIENCE, TRANSIENT, LocalPool, eventually
from security.attacker import new_version, write_header


def drain(cluster: LocalPool, node: str, *flags: str):
    return cluster.run("drain", cluster.processes[node]["listen"], *flags)


def status_of(cluster: LocalPool, node: str) -> dict:
    nodes = json.loads(cluster.run("status", "--json").stdout)["nodes"]
    return next(status for status in nodes if status["address"] == cluster.processes[node]["listen"])


def test_a_drained_node_is_empty_and_stays_so_until_it_restarts(start_pool):
    cluster = start_pool()
    pairs, singles = fill(cluster), fill(cluster, prefix="single", replicas=1)
    objects = pairs | singles
    with cluster.connect() as old_client, reading(cluster, objects):
        for key in objects:
            old_client.read(key, timeout=PATIENCE)  # It now has placements that name the node.
        held = sum("node:0" in nodes for nodes in holders(cluster, objects).values())
        result = drain(cluster, "node:0")
        assert result.returncode == 0, result.stderr
        assert held and b"replicas moved, 0 B to go" in result.stderr
        newer = fill(cluster, prefix="newer")
        status = status_of(cluster, "node:0")
        assert status["draining"] and status["replicas"] == 0
        for key, nodes in holders(cluster, objects | newer).items():
            assert "node:0" not in nodes and len(nodes) == (1 if key in singles else 2)
        cluster.kill("node:0")
        for key, data in objects.items():
            assert old_client.read(key, timeout=PATIENCE) == data
    cluster.restart("node:0")
    cluster.await_ready()
    assert any("node:0" in nodes for nodes in holders(cluster, fill(cluster, prefix="newest")).values())


def test_a_drain_that_would_leave_too_few_domains_changes_nothing(start_pool):
    cluster = start_pool(nodes=2)
    objects = fill(cluster)
    result = drain(cluster, "node:0")
    assert result.returncode == 3 and b"Add a node" in result.stderr
    assert not status_of(cluster, "node:0")["draining"]
    assert all(len(nodes) == 2 for nodes in holders(cluster, objects | fill(cluster, prefix="new")).values())


def test_replicas_with_nowhere_to_go_are_kept_and_the_drain_can_be_cancelled(start_pool):
    cluster = start_pool()
    objects = fill(cluster) | (triples := fill(cluster, count=3, prefix="triple", replicas=3))
    result = drain(cluster, "node:0")
    assert result.returncode == 3 and b"cannot finish: 3 replicas" in result.stderr
    assert {key for key, nodes in holders(cluster, objects).items() if "node:0" in nodes} == set(triples)
    assert drain(cluster, "node:0", "--cancel").returncode == 0
    assert_readable(cluster, objects | fill(cluster, prefix="new", replicas=3))


def test_only_a_running_node_of_the_pool_can_be_drained(start_pool):
    cluster = start_pool()
    result = cluster.run("drain", "127.0.0.1:1")
    assert result.returncode == 2 and b"no node" in result.stderr
    cluster.kill("node:0")
    result = drain(cluster, "node:0")
    assert result.returncode == 3 and b"is down" in result.stderr


def test_only_an_admin_token_may_drain(start_pool):
    cluster = start_pool(secure=True, tls=True)
    objects = fill(cluster)
    token = cluster.directory / "another-token"
    token.write_text(make_token(cluster, "write", "*"))
    result = drain(cluster, "node:0", f"--token-file={token}")
    assert result.returncode == 3 and b"denied" in result.stderr
    assert not status_of(cluster, "node:0")["draining"]
    token.write_text(make_token(cluster, "admin", "unrelated"))
    assert drain(cluster, "node:0", f"--token-file={token}").returncode == 0
    assert_readable(cluster, objects)


def test_a_drain_outlives_its_caller_and_the_meta_server_that_began_it(start_pool):
    cluster = start_pool(nodes=2, replicas=1)
    objects = fill(cluster) | fill(cluster, prefix="pair", replicas=2)  # The pairs need a third node.
    address = cluster.processes["node:0"]["listen"]
    with cluster.connect() as pool:
        with pytest.raises(rangewell.Unavailable, match="nowhere to go"):
            pool.drain(address)
        cluster.kill("meta:0")
        cluster.add_node("node:2")
        eventually(lambda: status_of(cluster, "node:0")["replicas"] == 0)
        pool.drain(address)
    cluster.kill("node:0")
    assert_readable(cluster, objects)


def test_two_nodes_can_be_drained_at_once(start_pool):
    cluster = start_pool(nodes=4)
    objects = fill(cluster, count=48)
    with reading(cluster, objects), ThreadPoolExecutor() as threads:
        for result in threads.map(lambda node: drain(cluster, node), ["node:0", "node:1"]):
            assert result.returncode == 0, result.stderr
    assert all(nodes == {"node:2", "node:3"} for nodes in holders(cluster, objects).values())


def test_a_meta_server_hands_its_shards_over_before_it_ends(start_pool):
    cluster = start_pool()
    fill(cluster)
    cluster.terminate("meta:0")
    assert b"has left the pool" in (cluster.directory / "meta-0.log").read_bytes()
    with rangewell.connect(cluster.processes["meta:1"]["listen"], timeout=PATIENCE) as pool:
        eventually(
            lambda: [meta["shards"] for meta in pool.status(PATIENCE)["metas"]]
            == [pool.status(PATIENCE)["shards"]]
        )


def test_a_rolling_restart_of_every_process_loses_no_object_and_fails_no_call(start_pool):
    """The procedure in docs/draining.md, under reads and writes, some of a single replica."""
    cluster = start_pool(ledger="etcd", memory="256MiB")
    objects = fill(cluster) | fill(cluster, prefix="single", replicas=1)
    with reading(cluster, objects), writing(cluster) as written:
        for name in cluster.names("etcd") + cluster.names("meta") + cluster.names("node"):
            if name.startswith("node"):
                result = drain(cluster, name)
                assert result.returncode == 0, result.stderr
            cluster.terminate(name)
            cluster.restart(name)
            cluster.await_page(name, "/health" if name.startswith("etcd") else "/readyz")
    assert_readable(cluster, objects | written)


@pytest.mark.parametrize("shedding", ["on", "off"])
def test_a_rolling_restart_of_a_full_pool_needs_room_and_then_loses_nothing(start_pool, shedding):
    cluster = start_pool(memory="8MiB", shedding=shedding)
    written = {f"k{i}": bytes([i]) * (256 << 10) for i in range(150)}
    with cluster.connect() as pool:
        for key, data in written.items():
            eventually(lambda key=key, data=data: pool.put(key, data) or True, despite=TRANSIENT)

        infos = eventually(lambda: pool.stat_many(list(written)), despite=TRANSIENT)
    objects = {key: written[key] for key, info in zip(written, infos, strict=True) if info}
    assert len(objects) < len(written)
    result = drain(cluster, "node:0")
    assert result.returncode == 3 and b"is full" in result.stderr
    nodes = cluster.names("node")
    cluster.add_node("node:3", memory=16 << 20)
    cluster.await_ready()
    for name in nodes:
        result = drain(cluster, name)
        assert result.returncode == 0, result.stderr
        cluster.terminate(name)
        cluster.restart(name)
        cluster.await_page(name, "/readyz")
    assert_readable(cluster, objects)


def test_python_does_not_overrule_a_cancel_while_it_waits_for_a_drain(start_pool):
    cluster = start_pool(nodes=3, metas=1)
    node = cluster.processes["node:0"]["listen"]
    with cluster.connect() as pool, concurrent.futures.ThreadPoolExecutor() as threads:
        pool.put("k", b"x", timeout=PATIENCE)
        # A write that is never finished keeps the node from being empty.
        with RawPeer(node) as writer:
            writer.send(greeting() + write_header("unfinished", new_version(), 100))
            eventually(lambda: "rangewell_node_incoming_replicas 1" in cluster.get("node:0", "/metrics")[1])
            waiting = threads.submit(pool.drain, node, PATIENCE)
            eventually(lambda: any(one["draining"] for one in pool.status(PATIENCE)["nodes"]))
            concurrent.futures.wait([waiting], 3)  # It used to begin again every 5 s.
            pool.cancel_drain(node, PATIENCE)
            assert isinstance(waiting.exception(2 * PATIENCE), rangewell.Unavailable)
        assert not any(one["draining"] for one in pool.status(PATIENCE)["nodes"])


def test_a_node_that_does_not_answer_at_its_address_is_given_no_copies(start_pool):
    cluster = start_pool()
    objects = fill(cluster, count=48, replicas=1) | fill(cluster, count=48, prefix="pair")
    cluster.add_node("node:3", flags=("--advertise", "127.0.0.1:1"))
    eventually(lambda: "advertised address" in cluster.get("node:3", "/readyz")[1], despite=(OSError,))
    eventually(lambda: b"Correct --listen or --advertise" in (cluster.directory / "node-3.log").read_bytes())
    assert drain(cluster, "node:0").returncode == 0
    cluster.kill("node:0", "node:3")
    assert_readable(cluster, objects)
