"""A commit is only the writer's word."""

import struct

import pytest

import rangewell
from cluster.raw_peer import OK, field, fields, frame, version_id
from cluster.secured import make_token
from cluster.workload import outlast_confirmations
from local_pool import PATIENCE, TRANSIENT, eventually
from security.attacker import (
    COMMIT,
    CORRUPT,
    DRAIN,
    EMPTY_MANIFEST,
    INVALID,
    MIB,
    REFUSALS,
    REMOVE,
    SEAL,
    SMALL_WRITES,
    SPREAD,
    TEN_MINUTES_US,
    VERDICT,
    WITHDRAW,
    Attacker,
    assert_serves,
    commit,
    naming,
    new_version,
    peak_mib,
    write_header,
)


def restart_etcd(cluster, flag: str) -> None:
    members = cluster.names("etcd")
    cluster.kill(*members)
    for name in members:
        cluster.processes[name]["argv"].append(flag)
    cluster.restart(*members)
    outlast_confirmations()


def test_a_padded_commit_does_not_reach_the_ledger(start_pool):
    cluster = start_pool(secure=True, metas=1, ledger="etcd")
    assert_serves(cluster)
    padded = field(1, "evil/k") + field(2, version_id(new_version()) + field(99, bytes(2 * MIB)))
    with Attacker(cluster) as attacker:
        meta = attacker.dial(attacker.metas[0])
        meta.send(frame(field(COMMIT, padded + field(3, EMPTY_MANIFEST) + field(4, attacker.nodes[0]))))
        assert fields(meta.hear()[VERDICT])[1] == INVALID
    assert_serves(cluster)


def test_a_ledger_that_takes_only_small_requests_fails_no_put(start_pool):
    cluster = start_pool(metas=1, ledger="etcd")
    restart_etcd(cluster, "--max-request-bytes=1000")
    cluster.add_node("node:3")  # Together the shards' new views are too large, but each fits.
    cluster.await_ready()
    with cluster.connect() as client:
        eventually(lambda: [client.put("first", b"x", replicas=4)], despite=TRANSIENT)
        assert client.put("k" * 1024, b"x", timeout=PATIENCE)
        assert client.put_many({f"{i:0200}": b"x" for i in range(40)}, timeout=PATIENCE) == [True] * 40
    assert_serves(cluster)


def test_a_server_whose_beats_land_but_whose_log_entries_do_not_says_so(start_pool):
    cluster = start_pool(metas=1, ledger="etcd")

    def remove() -> None:
        with pytest.raises(TRANSIENT):
            client.remove("k", timeout=0.5)

    with cluster.connect() as client:
        client.put("k", b"x", replicas=3, timeout=PATIENCE)
        restart_etcd(cluster, "--max-txn-ops=1")  # A beat has one guard, and a group of entries has two.
        cluster.pause("node:0")  # So the remove needs an entry.
        eventually(lambda: remove() or "none of its logs" in cluster.get("meta:0", "/readyz")[1])
        assert cluster.get("meta:0", "/readyz")[0] == 503
        assert "rangewell_meta_records_stalled 1" in cluster.get("meta:0", "/metrics")[1]
        restart_etcd(cluster, "--max-txn-ops=128")
        cluster.resume("node:0")
        cluster.await_page("meta:0", "/readyz")
        assert eventually(lambda: client.put("new", b"x"), despite=TRANSIENT)


def test_a_version_is_committed_again_while_its_drop_is_unanswered(start_pool):
    cluster = start_pool(secure=True, metas=1)
    assert_serves(cluster)
    with Attacker(cluster) as attacker, cluster.connect() as client:
        draining, staying, _ = attacker.nodes
        meta = attacker.dial(attacker.metas[0])
        versions = {str(i): new_version() for i in range(12)}
        for key, version in versions.items():
            attacker.seal_empty(draining, key, version)
            attacker.seal_empty(staying, key, version)
        administrator = attacker.dial(attacker.metas[0], token=make_token(cluster, "admin", "*"))
        assert administrator.response(DRAIN, field(1, draining)) == OK
        eventually(lambda: any(node["draining"] for node in client.status(PATIENCE)["nodes"]))
        cluster.pause("node:2")
        for key, version in versions.items():
            # The drain can copy a replica only to the paused node, which is then told to drop it.
            assert meta.response(COMMIT, commit(key, version, EMPTY_MANIFEST, draining, staying)) == OK
            assert meta.response(REMOVE, naming(key, version)) == OK
            attacker.seal_empty(staying, key, version)
            assert meta.response(COMMIT, commit(key, version, EMPTY_MANIFEST, staying)) == OK
        assert administrator.response(DRAIN, field(1, draining) + field(2, 1)) == OK  # Cancels it.
        cluster.resume("node:2")
        cluster.await_ready()
        assert_serves(cluster)
        assert cluster.alive("meta:0")


def test_a_replica_backs_only_the_key_and_manifest_that_it_was_written_with(start_pool):
    cluster = start_pool(secure=True, metas=1)
    assert_serves(cluster)
    huge = struct.pack("<Q", 64 << 30) + bytes(4 * MIB)
    with Attacker(cluster) as attacker, cluster.connect("evil") as client:
        node, meta, version = attacker.nodes[0], attacker.dial(attacker.metas[0]), new_version()
        attacker.seal_empty(node, "real", version)
        assert meta.response(COMMIT, commit("other", version, EMPTY_MANIFEST, node)) != OK
        assert meta.response(COMMIT, commit("real", version, huge, node)) != OK
        for i in range(40):
            meta.send(frame(field(COMMIT, commit(f"k{i}", version, huge, node))))
        assert OK not in {fields(meta.hear()[VERDICT]).get(1) for _ in range(40)}
        for key in ["other", "real", "k7"]:
            with pytest.raises(rangewell.Miss):
                eventually(lambda key=key: client.stat(key), despite=TRANSIENT)
        assert peak_mib(cluster, "meta:0") < 100


def test_a_commit_that_names_nodes_which_were_sent_nothing_is_undone_and_not_repaired(start_pool):
    cluster = start_pool(secure=True, metas=1)
    assert_serves(cluster)
    with Attacker(cluster) as attacker, cluster.connect("evil") as client:
        version = new_version()
        attacker.seal_empty(attacker.nodes[0], "k", version)
        meta = attacker.dial(attacker.metas[0])
        assert meta.response(COMMIT, commit("k", version, EMPTY_MANIFEST, *attacker.nodes)) != OK
        assert client.stat_many(["k"], timeout=PATIENCE) == [None]
        eventually(lambda: sum(node["replicas"] for node in client.status(PATIENCE)["nodes"]) == 0)
        assert client.status(PATIENCE)["metas"][0]["repairs"] == 0


def test_attributes_without_bytes_do_not_fill_a_meta_server(start_pool):
    cluster = start_pool(secure=True, metas=1, nodes=6, replicas=1)
    attributes = bytes(256 << 10)
    with cluster.connect("evil") as client:
        for i in range(500):
            client.put(str(i), b"", attributes=attributes, timeout=PATIENCE)
        assert client.stat("499", timeout=PATIENCE).attributes == attributes
    assert peak_mib(cluster, "meta:0") < 100


def test_two_objects_with_one_version_do_not_share_a_relay(start_pool):
    cluster = start_pool(secure=True, metas=1)
    assert_serves(cluster)
    version, sizes = new_version(), {"small": 4096, "large": 7 * MIB}
    zeros = struct.pack("<I", 0x98F94189)  # The CRC32C of a part of 4,096 zeros.
    with Attacker(cluster) as attacker:
        meta = attacker.dial(attacker.metas[0], source="127.0.0.2")  # A host that has no copy.
        for node, (key, size) in zip(attacker.nodes, sizes.items(), strict=False):
            manifest = struct.pack("<Q", size) + zeros * (size // 4096)
            writer = attacker.dial(node)
            writer.send(
                write_header(key, version, size) + bytes(size) + frame(field(SEAL, field(1, manifest)))
            )
            while VERDICT not in writer.hear():  # Acknowledgements may come first.
                pass
            assert meta.response(COMMIT, commit(key, version, manifest, node)) == OK
        for key, size in sizes.items():
            whole = field(2, bytes([0]) + field(1, size)[1:] + bytes([0, 1]))
            for _ in range(2):
                meta.call(SPREAD, field(1, f"evil/{key}") + field(2, field(1, version_id(version)) + whole))
    assert all(map(cluster.alive, cluster.processes))
    assert_serves(cluster)


def test_small_writes_are_judged_one_by_one_and_go_with_their_writer(start_pool):
    cluster = start_pool(secure=True, metas=1)
    assert_serves(cluster)

    def item(version: str, data: bytes = b"") -> bytes:
        return field(
            1, naming("k", version) + field(3, TEN_MINUTES_US) + field(4, EMPTY_MANIFEST) + field(5, data)
        )

    def withdraws(version: str) -> bool:
        return attacker.dial(attacker.nodes[0]).response(WITHDRAW, naming("k", version)) == OK

    before, damaged, after = (new_version() for _ in range(3))
    with Attacker(cluster) as attacker:
        writer = attacker.dial(attacker.nodes[0])
        writer.send(
            frame(field(SMALL_WRITES, item(before) + item(damaged, b"not in the manifest") + item(after)))
        )
        writer.hear()  # The acknowledgement.
        refusal = fields(fields(writer.hear()[VERDICT])[REFUSALS])
        assert (refusal[1], refusal[2]) == (1, CORRUPT)
        assert [withdraws(damaged), withdraws(after)] == [False, True]
        with cluster.connect() as client:

            def incoming() -> int:
                return sum(node["incoming"] for node in client.status(PATIENCE)["nodes"])

            eventually(lambda: incoming() == 1)
            attacker.close()
            eventually(lambda: incoming() == 0)
