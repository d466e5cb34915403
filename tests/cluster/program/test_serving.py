"""A pool that can take no put does not say that it is serving."""

import json

from cluster.ledger.mishaps import StartPool, set_option
from local_pool import LocalPool, eventually


def status_with(cluster: LocalPool, nodes_up: int) -> dict:
    """Waits until every shard is served, and so many nodes are up."""

    def settled() -> dict | None:
        status = json.loads(cluster.run("status", "--json").stdout or "{}")
        served = status and sum(meta["shards"] for meta in status["metas"]) == status["shards"]
        return status if served and sum(node["up"] for node in status["nodes"]) == nodes_up else None

    return eventually(settled) or {}


def test_with_too_few_nodes_left(start_pool: StartPool) -> None:
    cluster = start_pool(nodes=2, metas=1, replicas=2)
    cluster.kill("node:0")
    assert "Puts fail" in status_with(cluster, nodes_up=1)["advice"][0]
    assert b"not fully serving" in cluster.run("status").stdout
    cluster.kill("node:1")
    assert not status_with(cluster, nodes_up=0)["serving"]


def test_with_more_replicas_than_it_has_ever_had_domains(start_pool: StartPool) -> None:
    cluster = start_pool(nodes=1, metas=1, replicas=1)
    cluster.terminate("meta:0")
    set_option(cluster, "meta:0", "--replicas", "2")
    cluster.restart("meta:0")
    status = status_with(cluster, nodes_up=1)
    assert status["replicas"] == 2 and "Puts fail" in status["advice"][0]
    assert b"not fully serving" in cluster.run("status").stdout
