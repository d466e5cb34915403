"""No number or choice of keys and versions stops a node, or fills the ledger."""

import itertools
import json
import urllib.error

from cluster.raw_peer import OK, field, frame, version_id
from local_pool import NATIVE_ENVIRONMENT, PATIENCE, TRANSIENT, eventually
from security.attacker import (
    GET_MANIFEST,
    MISS,
    Attacker,
    assert_serves,
    new_version,
    pipeline,
    sealed_empty,
)


def test_a_node_whose_inventory_is_larger_than_any_queue_attaches(start_pool):
    cluster = start_pool(secure=True, metas=1, nodes=1, replicas=1, memory="16GiB")
    with cluster.connect("victim") as victim, Attacker(cluster) as attacker:
        victim.put("old", b"x", timeout=PATIENCE)
        writes = [sealed_empty(f"{i:01024}", new_version()) for i in range(135_000)]  # 140 MB of keys
        assert pipeline(attacker.dial(attacker.nodes[0]), writes) == {OK}
    cluster.kill("meta:0")
    cluster.restart("meta:0")
    cluster.await_ready()
    assert_serves(cluster)
    with cluster.connect("victim") as victim:
        assert victim.read("old", timeout=PATIENCE) == b"x"


def test_versions_that_would_share_a_bucket_of_a_hash_table_do_not_freeze_a_node(start_pool):
    # libstdc++ takes the sizes of its tables from a fixed list, and these are the ones that are reached here.
    multiple = 20753 * 42043 * 85229
    high = new_version()[:16]
    # A table once mixed the upper half like this before combining it with the lower.
    mixed = int(high, 16)
    for _ in range(2):
        mixed = (mixed ^ mixed >> 32) * 0xD6E8FEB86659FD93 % 2**64
    *versions, absent = [f"{high}{i * multiple ^ mixed ^ mixed >> 32:016x}" for i in range(40_001)]
    cluster = start_pool(secure=True, metas=1, nodes=1, replicas=1, memory="4GiB")
    with Attacker(cluster) as attacker:
        node = attacker.dial(attacker.nodes[0])
        assert pipeline(node, [sealed_empty("k", version) for version in versions]) == {OK}
        assert pipeline(node, [frame(field(GET_MANIFEST, version_id(absent)))] * 300_000) == {MISS}
    assert_serves(cluster)


def test_objects_whose_keys_outweigh_the_ledgers_quota_are_all_kept_even_after_a_takeover(
    start_pool, monkeypatch
):
    quota = 32 << 20
    monkeypatch.setitem(NATIVE_ENVIRONMENT, "ETCD_QUOTA_BACKEND_BYTES", str(quota))
    cluster = start_pool(ledger="etcd", memory="16GiB")
    keys = [f"k{i}" for i in range(20)]
    with cluster.connect("victim") as victim, cluster.connect("evil") as evil:
        assert victim.put_many(dict.fromkeys(keys, b"x"), timeout=PATIENCE) == [True] * len(keys)
        stored, numbers = [], itertools.count()

        def put_some() -> bool:
            batch = [f"{next(numbers):01024}" for _ in range(200)]
            outcomes = evil.put_many(dict.fromkeys(batch, b""), replicas=1, timeout=PATIENCE)
            stored.extend(key for key, outcome in zip(batch, outcomes, strict=True) if outcome is True)
            return True in outcomes

        while len(stored) < 1.25 * quota / 1024:
            eventually(put_some)
        cluster.kill(*cluster.names("meta"))
        cluster.restart(*cluster.names("meta"))
        cluster.await_ready()
        assert None not in evil.stat_many(stored, timeout=PATIENCE)
        assert evil.read(stored[-1], timeout=PATIENCE) == b""
        assert None not in victim.stat_many(keys, timeout=PATIENCE)
        assert eventually(lambda: victim.put("new", b"x"), despite=TRANSIENT)


def test_the_pool_serves_again_after_etcd_has_run_out_of_space(start_pool, monkeypatch):
    monkeypatch.setitem(NATIVE_ENVIRONMENT, "ETCD_QUOTA_BACKEND_BYTES", str(16 << 20))
    cluster = start_pool(ledger="etcd", metas=1)
    with cluster.connect() as client:
        client.put("old", b"x", timeout=PATIENCE)
    cluster.kill("meta:0")
    filler = json.dumps({"key": "ZmlsbGVy", "value": "A" * (1 << 20)}).encode()

    def out_of_space() -> bool:
        try:
            cluster.ask_etcd(cluster.processes["etcd:0"]["listen"], "/v3/kv/put", filler).close()
        except urllib.error.HTTPError as error:
            return b"space exceeded" in error.read()
        return False

    eventually(out_of_space)
    cluster.restart("meta:0")
    cluster.await_ready()
    with cluster.connect() as client:
        eventually(lambda: client.put("new", b"x") is not None, despite=TRANSIENT)
        assert client.read("old", timeout=PATIENCE) == b"x"
